"""Gbit/s a core of personal video, against nginx sending everyone one of its segments as a static file.

wrk takes one segment for each viewer every 2 s, in a burst: the edge holds its requests, and for nginx it
pauses. The figure is bits received over the server's processor time, all threads and kernel time included.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from harness import request, seconds_until, started, total
from video_match import LiveMatch, live_match, make_clip, take_core

NGINX = """
daemon off; master_process off; pid {0}/nginx.pid; error_log stderr error;
events {{ worker_connections 10000; }}
http {{
  access_log off; keepalive_requests 1000000; open_file_cache max=10; client_body_temp_path {0}/temp;
  proxy_temp_path {0}/temp; fastcgi_temp_path {0}/temp; scgi_temp_path {0}/temp; uwsgi_temp_path {0}/temp;
  sendfile {1}; tcp_nopush on; output_buffers 2 256k;
  server {{ listen {2} {3}; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256; {4}
    location / {{ root {0}; try_files /segment =404; }} }}
}}
"""
REQUESTS = """
local sessions, turn = {{{0}}}, 0
function delay() return {2} end
function request()
  local number = {1} + math.floor(turn / #sessions)
  turn = turn + 1
  return wrk.format("GET", sessions[turn % #sessions + 1] .. "/" .. number .. ".m4s?wait=5000")
end
"""


def measure(url: str, script: Path, viewers: int, seconds: int, cpu_s: Callable[[], float]) -> float:
    """Leaves out the first seconds, in which the viewers connect."""
    command = ["wrk", "-t1", f"-c{viewers}", f"-d{seconds + 6}s", "--timeout", "10s", "-s", str(script), url]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as wrk:
        time.sleep(5)
        bytes_before, cpu_before_s = bytes_sent(url), cpu_s()
        time.sleep(seconds)
        gbit_s = (bytes_sent(url) - bytes_before) * 8e-9 / (cpu_s() - cpu_before_s)
        report = wrk.communicate()[0]
    if "Non-2xx" in report or "Socket errors" in report:
        raise RuntimeError(report)
    return round(gbit_s, 2)


def bytes_sent(url: str) -> int:
    """What the clients of that server have acknowledged."""
    sockets = subprocess.check_output(["ss", "-tni", "src", url.partition("//")[2]], text=True)
    return sum(map(int, re.findall(r"bytes_acked:(\d+)", sockets)))


def write_requests(folder: Path, match: LiveMatch, sessions: list[str], delay_ms: int) -> Path:
    paths = ",".join(json.dumps(each.removeprefix(match.edge.url)) for each in sessions)
    script = folder / "requests.lua"
    script.write_text(REQUESTS.format(paths, match.newest(sessions[0]) + 1, delay_ms))
    return script


def time_touchline(folder: Path, match: LiveMatch, sessions: list[str], seconds: int) -> dict[str, float]:
    def sent(overlay: str = "") -> float:
        return total(match.cluster.metrics(match.edge), "touchline_segments_sent_total", overlay)

    before, plain_before = sent(), sent('"plain"')
    script = write_requests(folder, match, sessions, 0)
    gbit_s = measure(match.edge.url, script, len(sessions), seconds, match.edge.cpu_s)
    return {"touchline": gbit_s, "plain_share": (sent('"plain"') - plain_before) / (sent() - before)}


def time_nginx(folder: Path, match: LiveMatch, sessions: list[str], seconds: int, core: int) -> float:
    scheme, _, address = match.edge.url.rpartition(":")[0].partition("://")
    tls = scheme == "https"
    key = next((folder / "keys").glob("https-*.key"), folder)
    certificate = f"ssl_certificate {key.with_suffix('.pem')}; ssl_certificate_key {key};" if tls else ""
    settings = NGINX.format(folder, "off" if tls else "on", f"{address}:8099", "ssl" * tls, certificate)
    (folder / "nginx.conf").write_text(settings)
    (folder / "segment").write_bytes(request(f"{sessions[0]}/{match.newest(sessions[0])}.m4s")[1])
    command = ["taskset", "-c", str(core), "nginx", "-e", "stderr", "-c", str(folder / "nginx.conf")]
    with started(command, folder / "logs" / "nginx.log") as nginx:
        seconds_until((folder / "nginx.pid").exists, 10)
        schedstat = Path(f"/proc/{nginx.pid}/schedstat")
        url, script = f"{scheme}://{address}:8099", write_requests(folder, match, sessions, 2000)
        return measure(
            url, script, len(sessions), seconds, lambda: int(schedstat.read_text().split()[0]) / 1e9
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/touchline")
    parser.add_argument("--heights", type=int, nargs="+", default=[720, 1080])
    parser.add_argument("--schemes", nargs="+", default=["http", "https"])
    parser.add_argument("--viewers", type=int, default=600)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    os.environ["PATH"] += ":/usr/sbin"
    core = take_core()
    with tempfile.TemporaryDirectory() as scratch:
        for height in options.heights:
            clip = make_clip(Path(scratch), height)
            for scheme in options.schemes:
                folder = Path(scratch) / f"{scheme}-{height}"
                urllib.request.install_opener(urllib.request.build_opener())  # forgets the last authority
                with live_match(
                    options.program, folder, clip, core, ["--https"] * (scheme == "https"), []
                ) as match:
                    sessions = [url for _ in range(options.viewers) if (url := match.join())]
                    for _ in range(options.rounds):
                        row = time_touchline(folder, match, sessions, options.seconds)
                        row["nginx"] = time_nginx(folder, match, sessions, options.seconds, core)
                        row["segment_bytes"] = (folder / "segment").stat().st_size
                        print(json.dumps({"height": height, "scheme": scheme, **row}), flush=True)


if __name__ == "__main__":
    main()
