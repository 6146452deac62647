#!/usr/bin/env python3
"""Plays a little on a cluster of an old release, and packs its folder with what it must still answer.

Usage: make_fixture.py OLD_TOUCHLINE ITS_FORMAT_VERSION OUT.tar.xz
It needs libfaketime: the cluster runs years ago, so that no clock finds its data or certificates too new.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

CATALOGUE = {
    "languages": ["en", "es"],
    "stats": ["none", "score"],
    "sponsors": ["aurora", "kestrel"],
    "cost": 10,
}
FIRST_CHOICE = {"language": "en", "stats": "score", "sponsor": "aurora"}
SECOND_CHOICE = {"language": "es", "stats": "none", "sponsor": "kestrel"}
LOGO = (
    b'<svg xmlns="http://www.w3.org/2000/svg" width="40" height="20">'
    b'<rect width="40" height="20" fill="#00aa88"/></svg>'
)
SEGMENTS = 4
AGE_S = 3 * 365 * 86400
IN_THE_PAST = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME": f"-{AGE_S}",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "PATH": os.environ["PATH"],
}


def call(
    verb: str, url: str, token: str = "", body: Any = None, headers: dict[str, str] | None = None
) -> bytes:
    data = body if isinstance(body, bytes) or body is None else json.dumps(body).encode()
    headers = {**(headers or {}), **({"Authorization": f"Bearer {token}"} if token else {})}
    for _ in range(100):
        try:
            return bytes(
                urllib.request.urlopen(urllib.request.Request(url, data, headers, method=verb)).read()
            )
        except urllib.error.HTTPError as error:
            if error.code not in (404, 503):
                raise
            time.sleep(0.1)
    raise TimeoutError(url)


def receipt(session: str, number: int) -> str:
    return str(re.findall(rb'"receipt":"([^"]+)"', call("GET", f"{session}/{number}.m4s"))[0], "ascii")


def command(program: str, folder: Path, verb: str, *words: str) -> str:
    return subprocess.check_output(
        [program, verb, "--cluster", folder, *words], text=True, env=IN_THE_PAST
    ).strip()


def match_urls(cluster: Any, match: str) -> dict[str, str]:
    return {node["name"]: f"{node['url']}/v1/matches/{match}" for node in cluster["nodes"]}


def add_records_of_format_2(program: str, folder: Path) -> dict[str, Any]:
    """A sponsor's details, a session of a known member, a revoked session, a revoked member and a backup."""
    cluster = json.loads((folder / "cluster.json").read_text())
    urls, operator = match_urls(cluster, "live"), cluster["operator_token"]
    call("PUT", f"{urls['origin0']}/sponsors/zest", operator, {"text": "Drink Zest", "colour": "#00aa88"})
    call("PUT", f"{urls['origin0']}/sponsors/zest/logo", operator, LOGO)
    joins = {
        name: json.loads(
            call(
                "POST",
                f"{urls['s1-m0']}/sessions",
                command(program, folder, "token", "--subject", name),
                FIRST_CHOICE,
            )
        )
        for name in ("alice", "bob")
    }
    command(program, folder, "revoke", "--match", "live", "--session", joins["bob"]["session"])
    command(program, folder, "revoke", "--member", "mallory")
    command(program, folder, "backup", str(folder / "backup"))
    return {
        "logo": LOGO.decode(),
        "alice_session": joins["alice"]["urls"][0],
        "revoked_session": joins["bob"]["urls"][0],
    }


def play(program: str, folder: Path, match: str) -> dict[str, Any]:
    """Two viewers each acknowledge two segments, change sponsor, and acknowledge one more."""
    cluster = json.loads((folder / "cluster.json").read_text())
    urls = match_urls(cluster, match)
    origin, publisher, operator = urls["origin0"], cluster["publisher_token"], cluster["operator_token"]
    call("PUT", origin, operator, CATALOGUE)
    kickoff = int((time.time() - AGE_S) * 1000) - 2000 * SEGMENTS
    call("POST", f"{origin}/events", publisher, {"seq": 1, "time": kickoff, "type": "goal", "team": "home"})
    member = command(program, folder, "token")
    joins = [
        json.loads(call("POST", f"{urls[edge]}/sessions", member, FIRST_CHOICE))
        for edge in ("s0-m0", "s2-m0")
    ]
    for number in range(SEGMENTS):
        own_time = {"Touchline-Time": str(kickoff + 2000 * number)}
        call("PUT", f"{origin}/segments/{number}", publisher, f"{match} video {number}".encode(), own_time)
    sessions = []
    for joined in joins:
        url = joined["urls"][0]
        call("POST", f"{url}/acks", body={"receipts": [receipt(url, 0), receipt(url, 1)]})
        preferences = json.loads(call("PUT", f"{url}/preferences", body=SECOND_CHOICE))
        time.sleep(4)
        call("POST", f"{url}/acks", body={"receipts": [receipt(url, 2)]})
        runs = json.loads(call("GET", f"{origin}/impressions/{joined['session']}", operator))["runs"]
        sessions.append(
            {
                "id": joined["session"],
                "url": url,
                "preferences": preferences,
                "runs": runs,
                "unsent": receipt(url, 3),
            }
        )
    if match == "ended":
        call("POST", f"{origin}/end", publisher)
    return {
        "kickoff": kickoff,
        "segments": SEGMENTS,
        "sponsors": {"aurora": 4, "kestrel": 2},
        "sessions": sessions,
    }


def main(program: str, version: int, archive: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        options = "--sites 3 --machines 1 --capacity 100 --threads 1 --no-feed --own-addresses"
        options += f" --port {14000 + 100 * version}"
        names = ["touchline.toml", "keys", "data", "expected.json"]
        with subprocess.Popen([program, "up", "--dir", folder, *options.split()], env=IN_THE_PAST) as up:
            try:
                while not (folder / "cluster.json").exists() and up.poll() is None:
                    time.sleep(0.1)
                expected = {match: play(program, folder, match) for match in ("ended", "live")}
                if version >= 2:
                    expected |= add_records_of_format_2(program, folder)
                    names.append("backup")
            finally:
                up.terminate()
        (folder / "expected.json").write_text(json.dumps(expected, indent=1))
        subprocess.check_call(
            ["tar", "-C", folder, "--sparse", "--owner=0", "--group=0", "-cJf", archive, *names]
        )


main(sys.argv[1], int(sys.argv[2]), Path(sys.argv[3]).absolute())
