"""Programs that end with the test."""
import os
import signal
import subprocess
from contextlib import ExitStack, suppress
from typing import Any


def kill(process: "subprocess.Popen[bytes]", how: signal.Signals = signal.SIGKILL) -> None:
    """With its children."""
    with suppress(ProcessLookupError):
        os.killpg(process.pid, how)


def _stop(process: "subprocess.Popen[bytes]") -> None:
    kill(process, signal.SIGTERM)
    with suppress(subprocess.TimeoutExpired):
        process.wait(1)
    kill(process)
    process.wait()


def start(stack: ExitStack, command: list[str], **options: Any) -> "subprocess.Popen[bytes]":
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, process_group=0, **options)
    stack.callback(_stop, process)
    return process
