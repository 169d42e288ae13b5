"""The conformance suite's driver of this package. lab/audit/driver.go describes the commands."""

import asyncio
import contextlib
import json
import logging
import sys

from tideline import ConflictError, Event, LeaseLostError, RefusedError, RetryAfter, Tideline, TidelineError


def place(record):
    return {"shard": record.shard, "epoch": record.epoch, "offset": record.offset}


def plain(event):
    return {**place(event), "type": Event.Type.Name(event.type), "stream": event.stream, "text": event.data.decode()}


class Driver:
    """Each public method is a command."""

    def __init__(self, client, tasks):
        self.client, self.tasks = client, tasks
        self.made = {}  # What each command has left behind, by its id.

    async def serve(self, command):
        try:
            reply = await getattr(self, command.pop("do"))(**command) or {}
        except TidelineError as error:
            reply = {"error": str(error), "refused": isinstance(error, RefusedError)}
            reply |= {"conflict": isinstance(error, ConflictError), "cursor": getattr(error, "resume", "")}
        print(json.dumps({**reply, "id": command["id"]}), flush=True)

    async def append(self, id, name, texts, of=None):
        return {"ack": place(await self.client.append(name, *texts, fence=of and self.made[of][0].fence))}

    async def read(self, id, name, after=""):
        page = await self.client.read(name, after=after)
        return {"events": [plain(event) for event in page.events], "cursor": page.cursor}

    async def watch(self, id, name, after=""):
        self.made[id] = self.client.watch(name, after=after)

    async def next(self, id, of):
        event = await anext(self.made[of])
        return {"events": [plain(event)], "cursor": event.cursor}

    async def register(self, id, name, instance, text, ttl):
        lease = self.made[id] = await self.client.register(name, instance, endpoint=text, ttl=ttl / 1000, linger=0)
        return {"ack": place(lease.write), "number": lease.incarnation}

    async def remaining(self, id, of):
        if self.made[of].error:
            raise self.made[of].error
        return {"number": int(self.made[of].remaining * 1000)}

    async def update(self, id, of, text):
        await self.made[of].update(endpoint=text)

    async def deregister(self, id, of):
        await self.made[of].deregister()

    async def discover(self, id, name):
        listing, fields = await self.client.discover(name), ("instance", "endpoint", "incarnation", "unheard")
        instances = [{field: getattr(i, field) for field in fields} | {"ttl": i.ttl_ms} for i in listing.instances]
        return {"instances": instances, "cursor": listing.cursor}

    async def lock(self, id, name, ttl):
        locked, unlock = asyncio.Future(), asyncio.Event()

        async def hold():
            try:
                async with self.client.lock(name, ttl=ttl / 1000) as lock:
                    locked.set_result(lock)
                    await unlock.wait()
            except TidelineError as error:
                if not (locked.done() and isinstance(error, LeaseLostError)):
                    locked.set_exception(error)

        holding = self.tasks.create_task(hold())
        self.made[id] = await locked, unlock, holding
        return {"number": locked.result().fence.token}

    async def held(self, id, of):
        return {"held": self.made[of][0].held}

    async def unlock(self, id, of):
        _, unlock, holding = self.made[of]
        unlock.set()
        await holding

    async def get(self, id, name):
        found = await self.client.get(name)
        return found and {"text": found.value.decode(), "number": found.revision}

    async def put(self, id, name, text, revision=None):
        await self.client.put(name, text, if_revision=revision)

    async def delete(self, id, name, revision=None):
        await self.client.delete(name, if_revision=revision)

    async def set_timer(self, id, name, instance, text, delay):
        await self.client.set_timer(name, instance, text, after=delay / 1000)

    async def cancel_timer(self, id, name, instance):
        return {"held": await self.client.cancel_timer(name, instance)}

    async def timers(self, id, name):
        return {"number": len([timer async for timer in self.client.timers(name)])}

    async def join(self, id, name, text, ttl):
        deliveries = asyncio.Queue()

        async def handle(event):
            verdict = asyncio.Future()
            deliveries.put_nowait((event, verdict))
            while not verdict.done():  # The suite takes the event to be in hand until it has given its verdict.
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.wait([verdict])
            verdict.result()

        member = asyncio.create_task(self.client.consume(name, text, handle, ttl=ttl / 1000))
        member.add_done_callback(lambda _: deliveries.put_nowait((None, None)))
        self.made[id] = member, deliveries

    async def take(self, id, of):
        member, deliveries = self.made[of]
        event, self.made[id] = await deliveries.get()
        if event:
            return {"events": [plain(event)], "number": event.attempt}
        return None if member.cancelled() else member.result()

    async def acknowledge(self, id, of):
        self.made.pop(of).set_result(None)

    async def fail(self, id, of):
        self.made.pop(of).set_exception(RuntimeError("as ordered"))

    async def postpone(self, id, of, delay):
        self.made.pop(of).set_exception(RetryAfter(delay / 1000))

    async def leave(self, id, of):
        self.made[of][0].cancel()


async def main():
    logging.getLogger("tideline").setLevel(logging.ERROR)
    lines = asyncio.StreamReader(limit=1 << 20)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with asyncio.TaskGroup() as tasks, Tideline() as client:
        driver = Driver(client, tasks)
        async for line in lines:
            tasks.create_task(driver.serve(json.loads(line)))


asyncio.run(main())
