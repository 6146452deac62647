// Two CDNs that check tokens as Akamai's and CloudFront's own libraries make them. Neither service is asked.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { generateKeyPairSync, randomBytes, verify } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { getSignedUrl } from "@aws-sdk/cloudfront-signer";
import EdgeAuth from "akamai-edgeauth";
import { eventually, startPatientCluster } from "./support.js";

const AKAMAI_KEY = randomBytes(32).toString("hex");
const KEY_ID = "K2JCJMDEHXQW5F";
const { publicKey, privateKey } = generateKeyPairSync("ec", {
  namedCurve: "P-256",
  privateKeyEncoding: { type: "sec1", format: "pem" },
});

function akamaiAccepts({ pathname, searchParams }) {
  const token = searchParams.get("__token__");
  const endTime = Number(token.match(/^exp=(\d+)~/)[1]);
  return (
    endTime > Date.now() / 1000 &&
    token === new EdgeAuth({ key: AKAMAI_KEY, endTime }).generateACLToken(pathname)
  );
}

/** No two ECDSA signatures are alike, so this verifies the library's URL and the edge's in the same way. */
function cloudFrontAccepts(url) {
  const resource = url.origin + url.pathname;
  const expires = Number(url.searchParams.get("Expires"));
  const policy = {
    Statement: [{ Resource: resource, Condition: { DateLessThan: { "AWS:EpochTime": expires } } }],
  };
  const isSigned = (href) => {
    const base64 = href
      .split("&Signature=")[1]
      .replace(/[-_~]/g, (each) => ({ "-": "+", _: "=", "~": "/" })[each]);
    return verify("sha1", Buffer.from(JSON.stringify(policy)), publicKey, Buffer.from(base64, "base64"));
  };
  const theirs = getSignedUrl({ url: resource, keyPairId: KEY_ID, privateKey, dateLessThan: 1000 * expires });
  assert.ok(isSigned(theirs));
  const form = /Signature=[\w~-]+$/;
  return (
    expires > Date.now() / 1000 &&
    url.href.replace(form, "") === theirs.replace(form, "") &&
    isSigned(url.href)
  );
}

async function startCdn(t, cluster, accepts) {
  const { cdn_token } = JSON.parse(readFileSync(join(cluster.dir, "keys/secrets.json"), "utf8"));
  const server = createServer(async (request, response) => {
    const url = new URL(request.url, `http://${request.headers.host}`);
    const init = { headers: { Authorization: `Bearer ${cdn_token}` } };
    const pulled = accepts(url) && (await fetch(cluster.edges[0].url + url.pathname, init).catch(() => null));
    response
      .writeHead(pulled ? pulled.status : 403)
      .end(pulled ? Buffer.from(await pulled.arrayBuffer()) : "");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const stop = () => server.close().closeAllConnections();
  t.after(stop);
  return { url: `http://127.0.0.1:${server.address().port}`, stop };
}

test("sessions are shared between Akamai and CloudFront, and those of one that stops go to the other", async (t) => {
  const cluster = await startPatientCluster(t, 1, "--no-feed");
  const akamai = await startCdn(t, cluster, akamaiAccepts);
  const cloudFront = await startCdn(t, cluster, cloudFrontAccepts);
  writeFileSync(join(cluster.dir, "akamai.key"), `${AKAMAI_KEY}\n`);
  writeFileSync(join(cluster.dir, "cloudfront.pem"), privateKey);
  const settings = join(cluster.dir, "touchline.toml");
  const cdns = `[[cdn]]\nurl = "${akamai.url}"\ncarries = "all"\nsigning = "akamai"\nkey_file = "akamai.key"
    [[cdn]]\nurl = "${cloudFront.url}"\ncarries = "all"\nsigning = "cloudfront"\nkey_file = "cloudfront.pem"
    key_id = "${KEY_ID}"`;
  writeFileSync(settings, readFileSync(settings, "utf8").replace(/^\[cdn\]$/m, cdns));
  const [{ pid, argv, url }] = cluster.edges;
  process.kill(pid, "SIGKILL");
  await eventually("the edge's end", () =>
    fetch(`${url}/healthz`).then(
      () => false,
      () => true,
    ),
  );
  const edge = spawn(argv[0], argv.slice(1), { stdio: "ignore" });
  t.after(() => edge.kill("SIGKILL"));
  await eventually("the edge", () =>
    fetch(`${url}/healthz`).then(
      ({ ok }) => ok,
      () => false,
    ),
  );
  cluster.startFeed("--match", "final");

  const joinAnew = async () => cluster.join("final", {}, (await cluster.command("token")).trim());
  const sessions = await Promise.all(Array.from({ length: 24 }, joinAnew));
  const nextUrl = async (joined) => {
    const answer = await fetch(`${joined.urls[0]}/${joined.next_segment++}.m4s`, { redirect: "manual" });
    await answer.arrayBuffer();
    return answer.headers.get("Location") ?? "http://edge";
  };
  const nextUrls = () => Promise.all(sessions.map(nextUrl));
  const originsOf = (urls) => urls.map((each) => new URL(each).origin);
  await eventually("both CDNs in use", async () => {
    const used = new Set(originsOf(await nextUrls()));
    return used.size === 2 && !used.has("http://edge");
  });
  const urls = await nextUrls();
  for (const each of urls) {
    assert.match(await (await fetch(each)).text(), /"sponsor":"aurora"/);
    assert.equal((await fetch(each.replace(/\/c\d+\//, "/"))).status, 403);
  }
  assert.deepEqual(originsOf(await nextUrls()), originsOf(urls));

  akamai.stop();
  const mayBeDead = originsOf(await nextUrls());
  assert.ok(!mayBeDead.includes("http://edge"));
  await eventually("the move", async () =>
    originsOf(await nextUrls()).every((each) => each === cloudFront.url),
  );
});
