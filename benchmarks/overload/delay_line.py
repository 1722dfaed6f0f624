"""Usage: delay_line.py DEVICE SECONDS. Returns each packet of a TUN device to it after a delay.

It replaces netem, which some kernels lack.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def delay_packets(device: str, delay_seconds: float) -> None:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TUN | IFF_NO_PI))
    print("ready", flush=True)
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        timeout = max(0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([descriptor], [], [], timeout)[0]:
            packets.append((time.monotonic() + delay_seconds, os.read(descriptor, 1 << 16)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


if __name__ == "__main__":
    delay_packets(sys.argv[1], float(sys.argv[2]))
