"""Times the two things that no server could leave out of a burst, on an idle core and with warm caches."""

import hashlib
import socket
import time
from contextlib import ExitStack
from statistics import mean
from typing import Any

from phases import PERIOD_S

TCP_CONGESTION = 13
TRIES = 5
SOCKETS = 200
MAX_WRITE_BYTES = 65536


def send_s(size: int) -> float:
    """The processor time to hand that many bytes to loopback TCP, in the clear."""
    chunk, best = bytes(min(size, MAX_WRITE_BYTES)), float("inf")
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        pairs = []
        for _ in range(SOCKETS):
            reader = stack.enter_context(socket.create_connection(listener.getsockname()))
            writer = stack.enter_context(listener.accept()[0])
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            writer.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"reno")  # it does not pace
            pairs.append((writer, reader))
        for _try in range(4 * TRIES):
            began = time.thread_time()
            for writer, _ in pairs:
                writer.sendall(chunk)
            spent = time.thread_time() - began
            for _, reader in pairs:
                reader.recv(len(chunk), socket.MSG_WAITALL)
            best = min(best, spent)
    return best / SOCKETS * size / len(chunk)


def composite_s(size: int, rounds: int) -> float:
    """The processor time of the transform that stands for an encoder."""
    base, times, count = bytes(size), [], 200
    for _ in range(TRIES):
        began = time.thread_time()
        for _ in range(count):
            hashlib.pbkdf2_hmac("sha256", base, b"overlay", rounds)
        times.append((time.thread_time() - began) / count)
    return min(times)


def costs(match: dict[str, Any]) -> dict[str, float]:
    """For a scenario's `match`. A ladder's viewers are taken to be spread evenly over its rungs."""
    rungs = [int(rung.split(":")[1]) * 1000 // 8 * PERIOD_S for rung in match["ladder"]]
    size = int(mean(rungs or match["segment_bytes"]))
    return {"send_s": send_s(size), "composite_s": 0 if match["pixels"] else composite_s(size, match["cost"])}
