"""A worker that makes an invoice for each order. Run any number: they share the streams under orders/."""

import asyncio
import contextlib
import signal
import uuid

from tideline import Event, Tideline


async def main() -> None:
    # An order may come again after a crash, so work must be safe to repeat. If this raises, the order is retried.
    async def make_invoice(order: Event) -> None:
        if order.type != Event.APPENDED:  # Its stream was deleted.
            return
        await tideline.put(f"invoices/{order.stream}/{order.offset}", order.data)
        print(f"invoiced {order.stream}: {order.data.decode(errors='replace')}", flush=True)

    # This reads TIDELINE_ADDR, and for a secure cluster TIDELINE_CA and TIDELINE_TOKEN.
    async with Tideline() as tideline, await tideline.register("invoicers", str(uuid.uuid4())):
        consuming = asyncio.create_task(tideline.consume("invoicer", "orders/", make_invoice))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, consuming.cancel)
        await consuming


with contextlib.suppress(KeyboardInterrupt, asyncio.CancelledError):
    asyncio.run(main())
