"""The producer keeps to a node's spacing. This needs no cluster."""

import asyncio
import unittest

from tideline._producer import Producer
from tideline.tideline_pb2 import AppendRequest, Outcomes

LONG_SPACING_US = 600_000_000


class SpacingTest(unittest.IsolatedAsyncioTestCase):
    async def sent_at_once(self, spacing_us: int, size: int) -> int:
        """Returns how many of three appends leave without a wait."""
        producer = Producer(timeout=60, max_pending_bytes=1 << 20)
        producer.receive(Outcomes(mark=b"mark", spacing_us=spacing_us))
        for count in range(3):
            producer.append(AppendRequest(stream="orders", events=[bytes(size)]))
            message = asyncio.create_task(producer.next_message())
            await asyncio.sleep(0)
            if message.cancel():
                return count
        return 3

    async def test_without_a_spacing_each_append_is_sent_at_once(self) -> None:
        self.assertEqual(await self.sent_at_once(0, 1), 3)

    async def test_small_appends_wait_for_the_next_message(self) -> None:
        self.assertEqual(await self.sent_at_once(LONG_SPACING_US, 1), 1)

    async def test_large_appends_are_sent_at_once(self) -> None:
        self.assertEqual(await self.sent_at_once(LONG_SPACING_US, 16 << 10), 3)


if __name__ == "__main__":
    unittest.main()
