// A cluster with a real nginx for its CDN.

import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { startPatientCluster } from "./support.js";

async function startNginx(t, cluster, address) {
  const site = await cluster.command("nginx", "--listen", address, "--cache-dir", join(cluster.dir, "cache"));
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (kind) => `${kind}_temp_path temp;`,
  );
  writeFileSync(
    join(cluster.dir, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {} http { access_log off; ${temporary.join(" ")}\n${site} }`,
  );
  const nginx = spawn("/usr/sbin/nginx", ["-p", cluster.dir, "-e", "nginx.log", "-c", "nginx.conf"]);
  t.after(() => nginx.kill("SIGKILL"));
  return nginx;
}

export async function startCdnCluster(t, carries, sites = 3) {
  const address = `127.251.${randomInt(250)}.${randomInt(1, 250)}:8090`;
  const cdn = ["--cdn", `http://${address}`, "--cdn-carries", carries];
  const cluster = await startPatientCluster(t, sites, "--no-feed", ...cdn);
  return { address, cluster, nginx: await startNginx(t, cluster, address) };
}
