// The API's description, as a node serves it, against what a real cluster does.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Validator } from "@seriousme/openapi-schema-validator";
import generateTypes, { astToString } from "openapi-typescript";
import { startCdnCluster } from "./nginx.js";
import { CheckedCalls, operationsOf } from "./openapi/checked_calls.js";
import { playSession } from "./openapi/session.js";
import * as story from "./openapi/story.js";
import { inputsRead, undescribedRoutes } from "./openapi/undescribed.js";
import { encode, readClusterFile } from "./publisher.js";
import { record } from "./subtitled_match.js";
import { CHOICES, eventually, run } from "./support.js";

/** Edges write these into their own playlists and redirects. A client only passes them on. */
const PASSED_ON = ["hops", "iv", "movable", "reserved"];
/** These need an archive, or a long list of revocations, so only their refusals are checked. */
const ONLY_REFUSED = ["readArchivedBlob", "readRevocations"];
/** What answers as a route does, and is left out on purpose. */
const LEFT_OUT = [
  /^\w+ \/(healthz|readyz|v1\/playback)$/, // they take any method
  /^GET \/v1\/standby$/, // always refused, with where to ask instead
  /^\w+ \/v1\/backup\.db$/, // any name that starts with "backup" is taken for that
  /^GET \/v1\/s\/\{token\}\/tracks\/\{track\}\//, // a track's folder has all that the session's has
];

const local = (path) => fileURLToPath(new URL(path, import.meta.url));

function credentialsOf(cluster, member) {
  const file = readClusterFile(cluster);
  const secrets = JSON.parse(readFileSync(join(cluster.dir, "keys/secrets.json"), "utf8"));
  const bearer = (token) => ({ Authorization: `Bearer ${token}` });
  return {
    member: bearer(member),
    operator: bearer(file.operator_token),
    monitor: bearer(secrets.monitor_token),
    publisher: bearer(file.publisher_token),
    publisherPassword: { Authorization: `Basic ${btoa(`encoder:${file.publisher_token}`)}` },
    cdn: bearer(secrets.cdn_token),
  };
}

test("the API's description", async (t) => {
  const { cluster } = await startCdnCluster(t, "video", 4);
  const served = await (await fetch(`${cluster.edges[0].url}/v1/openapi.json`)).text();
  const validator = new Validator();
  assert.deepEqual(await validator.validate(JSON.parse(served)), { valid: true });
  const operations = operationsOf(validator.resolveRefs());

  const { nodes: all, operator_token: operator } = readClusterFile(cluster);
  const nodes = { edge: cluster.edges[0].url, origin: all.find(({ role }) => role === "origin").url };
  const credentials = credentialsOf(cluster, (await cluster.command("token", "--subject", "alice")).trim());
  const calls = new CheckedCalls(operations, nodes, credentials);
  const call = calls.call.bind(calls);

  const match = "final";
  await call("createMatch", { match, body: story.CATALOGUE }, 201);
  cluster.start("ingest", "--match", match, "--input", await record(cluster.dir, 120));
  const video = await encode(cluster, "video", [2]);

  await t.test("names each parameter and header that the servers' sources read", () => {
    const known = [
      ...PASSED_ON,
      ...operations.flatMap(({ parameters }) => parameters.map(({ name }) => name)),
    ];
    assert.deepEqual(
      inputsRead().filter((name) => !known.includes(name)),
      [],
    );
  });

  await t.test("fits publishing", () => story.publish(call, video));
  await t.test("fits an encoder's uploads, and marks", () => story.encodeAndMark(call, video));

  await t.test("gives types that the API page's session compiles with", async () => {
    const types = join(cluster.dir, "api.d.ts");
    writeFileSync(types, astToString(await generateTypes(served)));
    const compilerOptions = {
      paths: { "touchline-api": [types] },
      types: ["node"],
      typeRoots: [local("../../node_modules/@types")],
    };
    const project = {
      extends: local("../../tsconfig.json"),
      compilerOptions,
      include: [local("openapi/session.js"), local("../../api/bundle.js")],
    };
    writeFileSync(join(cluster.dir, "tsconfig.json"), JSON.stringify(project));
    await run(local("../../node_modules/.bin/tsc"), "--project", cluster.dir).catch(({ stdout }) =>
      assert.fail(stdout),
    );
  });

  const isPlaying = (listed) => listed.match === match && listed.segments > 1;
  await eventually("video", async () => (await call("listMatches", {})).body.matches.some(isPlaying));
  await t.test("gives a client that plays that session", async () => {
    assert.deepEqual(await playSession(nodes.edge, { member: cluster.token, operator }), { aurora: 1 });
  });

  const joined = (await call("join", { match, body: CHOICES }, 201)).body;
  const [edge, token] = joined.urls[0].split("/v1/s/");
  nodes.edge = edge;
  const viewer = { match, token, session: joined.session, edge: new URL(edge).host };
  await t.test("fits a session", () => story.watch(call, viewer, joined.next_segment));
  await t.test("fits an ad break", () => story.runBreak(call, viewer, cluster.dir));

  await t.test("lacks no route that the servers' own words lead to", async () => {
    const values = { ...viewer, scope: "machines", side: "home" };
    const searchAt = (role) => undescribedRoutes(operations, role, nodes[role], credentials.operator, values);
    const found = (await Promise.all([searchAt("edge"), searchAt("origin")])).flat();
    assert.deepEqual(
      found.filter((route) => !LEFT_OUT.some((pattern) => pattern.test(route))),
      [],
    );
    for (const pattern of LEFT_OUT) {
      assert.ok(
        found.some((route) => pattern.test(route)),
        `the search no longer finds ${pattern}`,
      );
    }
  });

  await t.test("fits impressions", () => story.readImpressions(call, viewer));
  await t.test("fits revoking and erasing", () => story.endSessions(call, viewer, "alice"));
  await t.test("fits operating", () => story.operate(call));

  await t.test("has no operation that was not seen to succeed", () => {
    const ids = operations.map(({ operationId }) => operationId);
    assert.equal(new Set(ids).size, ids.length);
    assert.deepEqual(ids.filter((id) => !calls.succeeded.has(id)).sort(), ONLY_REFUSED);
  });
});
