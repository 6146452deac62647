#!/usr/bin/env python3
"""How long a connected client waits at an edge on one core while many others start TLS handshakes at once.

Usage: run.py TOUCHLINE [HANDSHAKES [FIRST_PORT]]
"""

import json
import os
import resource
import select
import socket
import ssl
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

MAKE_CERTIFICATE = (
    "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out chain.pem -days 1 -subj /CN=storm"
    " -addext subjectAltName=IP:127.0.0.1"
)
UP = "up --dir run --sites 1 --machines 1 --no-feed --certificate chain.pem --key key.pem --ca chain.pem"


def client_hello(context: ssl.SSLContext) -> bytes:
    outgoing = ssl.MemoryBIO()
    try:
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="127.0.0.1").do_handshake()
    except ssl.SSLWantReadError:
        pass
    return outgoing.read()


def watch(client: ssl.SSLSocket, waits_ms: list[float], done: threading.Event) -> None:
    while not done.wait(0.02):
        began = time.monotonic()
        client.sendall(b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
        client.recv(4096)
        waits_ms.append((time.monotonic() - began) * 1000)


def storm(address: tuple[str, int], count: int) -> None:
    context = ssl.create_default_context(cafile="chain.pem")
    hello = client_hello(context)
    waits_ms: list[float] = []
    done = threading.Event()
    watching = context.wrap_socket(socket.create_connection(address), server_hostname=address[0])
    newcomers = [socket.create_connection(address) for _ in range(count)]
    time.sleep(1)
    watcher = threading.Thread(target=watch, args=(watching, waits_ms, done))
    watcher.start()
    began = time.monotonic()
    answers = select.epoll()
    for newcomer in newcomers:
        newcomer.sendall(hello)
        answers.register(newcomer, select.EPOLLIN | select.EPOLLONESHOT)
    answered = 0
    while answered < count and time.monotonic() - began < 60:
        answered += len(answers.poll(0.1))
    took_s = time.monotonic() - began
    done.set()
    watcher.join()
    print(f"{answered} of {count} hellos answered or dropped in {took_s:.1f} s")
    median_ms = statistics.median(waits_ms)
    print(f"the connected client waited: median {median_ms:.0f} ms, longest {max(waits_ms):.0f} ms")


def main(program: str, handshakes: str = "12000", port: str = "8100") -> None:
    max_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_files, max_files))
    command = [os.path.abspath(program), *UP.split(), "--port", port]
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        subprocess.run(MAKE_CERTIFICATE.split(), check=True, capture_output=True)
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
            try:
                description = Path("run/cluster.json")
                while not description.exists() and cluster.poll() is None:
                    time.sleep(0.2)
                nodes = json.loads(description.read_text())["nodes"]
                edge = next(node for node in nodes if node["role"] == "edge")
                os.sched_setaffinity(edge["pid"], {max(os.sched_getaffinity(0))})
                storm(("127.0.0.1", int(edge["url"].rsplit(":", 1)[1])), int(handshakes))
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main(*sys.argv[1:])
