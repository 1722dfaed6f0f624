"""Per-page log reads verify a patch with 16 bits of its CRC, so flipped bits on one log disk can reach clients and later commits.

It flips the fewest bits that leave those 16 bits unchanged. With --control, it flips a bit that changes them.
Requires CAP_SYS_ADMIN, for private network namespaces.
"""

import glob
import os
import sys
import time

import cluster
from log_support import GENERATOR, call_with_retry, exit_with, get_metric, write_log

# Per-page reads are spread over the log nodes by page, so only some of these go to DAMAGED_NODE.
PAGES, DAMAGED_NODE = range(100_000, 1_300_000, 100_001), "log-2"


def find_undetected_bits():
    """Returns one or two (offset, mask) pairs of a page, whose flips do not change the low 16 bits of its CRC-32C."""
    syndrome, first_bits, pair = 1, {}, None
    for distance in range(8 * cluster.PAGE_SIZE):
        syndrome = syndrome >> 1 ^ 0x82F63B78 * (syndrome & 1)
        bit = (cluster.PAGE_SIZE - 1 - distance // 8, 0x80 >> distance % 8)
        if syndrome & 0xFFFF == 0:
            return [bit]
        if first_bits.setdefault(syndrome & 0xFFFF, bit) != bit:
            pair = pair or [first_bits[syndrome & 0xFFFF], bit]
    return pair


def list_wrong_pages(nodes, name, images):
    wrong_pages = []
    for page, image in images.items():
        reply = call_with_retry(nodes, name, "PAGE.READ", page, 0, cluster.PAGE_SIZE, timeout=10)
        if isinstance(reply, cluster.ReplyError):
            exit_with(2, f"set-up failed: page={page} on {name} got reply={reply}")
        wrong_pages += [page] * (reply[1][1] != image)
    return wrong_pages


bits = [(100, 1)] if "--control" in sys.argv else find_undetected_bits()
balance_offset = bits[0][0] // 8 * 8
with cluster.Cluster(
    "--replicas", 1, "--shards", 1, "--no-tls", "--set", "prewarm=false", has_network=True
) as nodes:
    nodes.create()
    # The page nodes lag, so a miss takes an old image and the log's changes.
    links = [(page_node, log_node) for page_node in nodes.pages for log_node in nodes.logs]
    nodes.network.cut_links(links + [link[::-1] for link in links])
    images = {
        page: bytearray(GENERATOR.randbytes(cluster.PAGE_SIZE).replace(b"\0", b"\1"))
        for page in PAGES
    }
    for page, image in images.items():
        call_with_retry(
            nodes, "primary", "TXN.COMMIT", f"write-{page}", "WRITE", page, 0, bytes(image)
        )
    write_log(nodes, 110)
    time.sleep(3)

    with open(
        min(glob.glob(os.path.join(nodes.directory, DAMAGED_NODE, "data", "*.segment"))), "r+b"
    ) as segment:
        contents = segment.read(1 << 20)
        for image in images.values():
            if image not in contents:
                exit_with(2, "set-up failed: a page is not in the first segment")
            for offset, mask in bits:
                os.pwrite(
                    segment.fileno(), bytes([image[offset] ^ mask]), contents.index(image) + offset
                )
    for name in nodes.computes:
        nodes.kill_node(name)
        nodes.start_node(name, "--cold")
    wrong_pages = list_wrong_pages(nodes, "replica-0", images)
    is_failed = get_metric(nodes, DAMAGED_NODE, "is_failed")

    for page, image in images.items():
        call_with_retry(
            nodes, "primary", "TXN.COMMIT", f"deposit-{page}", "ADD", page, balance_offset, 1
        )
        balance = int.from_bytes(image[balance_offset : balance_offset + 8], "little", signed=True)
        image[balance_offset : balance_offset + 8] = (balance + 1).to_bytes(
            8, "little", signed=True
        )
    # A restart repairs the damaged disk.
    nodes.kill_node(DAMAGED_NODE)
    nodes.start_node(DAMAGED_NODE)
    nodes.network.restore_links(links + [link[::-1] for link in links])
    end_lsn = get_metric(nodes, "primary", "lsn")
    cluster.wait_until(
        lambda: all(get_metric(nodes, name, "lsn") >= end_lsn for name in nodes.pages), 30
    )
    call_with_retry(nodes, "replica-0", "CACHE.CLEAR")
    lasting_pages = list_wrong_pages(nodes, "replica-0", images)
    exit_with(
        int(bool(wrong_pages or lasting_pages)),
        f"expected: no wrong page after flipped_bits={bits} on {DAMAGED_NODE}; actual: {len(wrong_pages)} of {len(images)} pages "
        f"wrong with is_failed={is_failed}, and {len(lasting_pages)} wrong after an ADD and the disk's repair",
    )
