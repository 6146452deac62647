"""nginx as a cluster's CDN."""
import socket
import subprocess
import tomllib
from contextlib import ExitStack, closing
from pathlib import Path
from urllib.parse import urlsplit

from encoder.rig import until
from takeover.processes import start


def start_nginx(stack: ExitStack, program: Path, cluster: Path) -> "subprocess.Popen[bytes]":
    """cdn/pulls.log lists what it fetches from the edges."""
    url = urlsplit(tomllib.loads((cluster / "touchline.toml").read_text())["cdn"]["url"])
    folder = cluster / "cdn"
    folder.mkdir(exist_ok=True)
    options = [f"--cluster={cluster}", f"--listen={url.netloc}", f"--cache-dir={folder}/cache"]
    site = subprocess.check_output([str(program), "nginx", *options], text=True)
    temporary = " ".join(
        f"{kind}_temp_path temp;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (folder / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; events {}\n"
        f"http {{ log_format path $uri; access_log pulls.log path if=$upstream_addr; "
        f"access_log access.log;\n{temporary}\n{site}}}\n"
    )
    nginx = start(stack, ["/usr/sbin/nginx", "-p", str(folder), "-e", "error.log", "-c", "nginx.conf"])

    def listens() -> bool:
        with closing(socket.socket()) as probe:
            return probe.connect_ex((url.hostname, url.port)) == 0

    until(listens)
    return nginx
