// The session's rules, against scripted nodes on loopback.

import assert from "node:assert/strict";
import { webcrypto } from "node:crypto";
import { EventEmitter, once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { Session, join } from "../../web/session.js";

globalThis.crypto ??= webcrypto; // Debian 12 has Node.js 18, where it is not yet global.

const PATH = "/v1/s/TOKEN";
const { signal } = new AbortController();

/** One node for each handler. `requests` lists every request as "NODE PATH". None holds a standby. */
async function sessionOn(t, ...handlers) {
  const requests = [];
  const urls = [];
  for (const [node, handler] of handlers.entries()) {
    const server = createServer((request, response) => {
      if (request.url.includes("/standby")) return response.writeHead(204).end();
      requests.push(
        `${node} ${request.url.replace(PATH, "").replace(/\?(rendition=any&)?wait=\d+|&from=[^&]+/g, "")}`,
      );
      handler(response, request, urls);
    }).listen(0, "127.0.0.1");
    await once(server, "listening");
    t.after(() => {
      server.close();
      server.closeAllConnections();
    });
    urls.push(`http://127.0.0.1:${server.address().port}${PATH}`);
  }
  const session = new Session({ session: "s", next_segment: 7, urls });
  t.after(() => session.leave());
  return { requests, urls, session };
}

const status = (code, headers, body) => (response) => response.writeHead(code, headers).end(body);
const well = (response, request) => response.end(request.url.includes("m3u8") ? "6.m4s\n7.m4s\n" : "video");
const inTurn =
  (...handlers) =>
  (...args) =>
    (handlers.length > 1 ? handlers.shift() : handlers[0])(...args);
const text = (bytes) => new TextDecoder().decode(bytes);

const failures = {
  "a 503": status(503),
  "a dropped connection": (response) => response.destroy(),
  silence: () => {},
  "a body that stops": (response) => response.writeHead(200, { "Content-Length": 5 }).write("vi"),
};
for (const [name, failure] of Object.entries(failures)) {
  test(`after ${name} it asks the next URL for the same number, and stays there`, async (t) => {
    const { session, requests } = await sessionOn(t, failure, well);
    assert.equal(text(await session.segment(5, signal)), "video");
    await session.segment(6, signal);
    const hedge = ["silence", "a body that stops"].includes(name) ? "&hedge=1" : "";
    assert.deepEqual(requests, ["0 /5.m4s", `1 /5.m4s${hedge}`, "1 /6.m4s"]);
  });
}

test("a 204 is a late encoder, not a failure, and the segment is fetched once", async (t) => {
  const { session, requests } = await sessionOn(t, inTurn(status(204), well), well);
  await session.nextPlaylist(signal);
  assert.equal(text(await session.segment(7, signal)), "video");
  assert.deepEqual(requests, ["0 /7.m4s", "0 /7.m4s", "0 /live.m3u8?movable=1&keys=clearkey&_HLS_msn=7"]);
});

test("it stays where it is moved", async (t) => {
  const moves = (response, _, urls) => response.writeHead(307, { Location: `${urls[2]}/5.m4s` }).end();
  const { session, requests } = await sessionOn(t, moves, well, well);
  await session.segment(5, signal);
  await session.segment(6, signal);
  assert.deepEqual(requests, ["0 /5.m4s", "2 /5.m4s", "2 /6.m4s"]);
});

test("a playlist that has gone backwards is not used", async (t) => {
  const { session } = await sessionOn(t, inTurn(well, status(200, {}, "5.m4s\n6.m4s\n")), well);
  assert.match(await session.nextPlaylist(signal), /7\.m4s/);
});

test("a receipt is repeated until it is confirmed", async (t) => {
  const { session, requests } = await sessionOn(
    t,
    inTurn(well, status(200, { "Touchline-Acked": "3" }), well),
  );
  const confirmed = [];
  session.onConfirmed = (segment) => confirmed.push(segment);
  session.acknowledge(3, "R3");
  for (const number of [4, 5, 6]) await session.segment(number, signal);
  assert.deepEqual(requests, ["0 /4.m4s&ack=R3", "0 /5.m4s&ack=R3", "0 /6.m4s"]);
  assert.deepEqual(confirmed, [3]);
  session.leave();
});

test("it backs off while every node fails", async (t) => {
  const { session, requests } = await sessionOn(t, status(503), status(503));
  await assert.rejects(session.segment(5, AbortSignal.timeout(1400)));
  assert.ok(requests.length <= 8, `${requests.length} requests`);
});

test("a refusal carries the service’s reason", async (t) => {
  const problem = status(422, { "Content-Type": "application/problem+json" }, '{"detail":"no such sponsor"}');
  const { session } = await sessionOn(t, problem, well);
  await assert.rejects(session.setPreferences({}), { status: 422, message: "no such sponsor" });
});

test("a join waits as long as it is told to", async (t) => {
  const joined = JSON.stringify({ session: "mine", next_segment: 0, urls: [`http://127.0.0.1${PATH}`] });
  const { urls } = await sessionOn(t, inTurn(status(503, { "Retry-After": "1" }), status(201, {}, joined)));
  const waits = [];
  const options = { edge: new URL(urls[0]).origin, match: "final", onWait: (seconds) => waits.push(seconds) };
  assert.equal((await join(options)).id, "mine");
  assert.deepEqual(waits, [1]);
});

const stay = status(204, { "Touchline-Stay": "1" });
const silent = () => {};

test("told to stay, it is served by its slow machine on the first request", async (t) => {
  let release;
  const slow = (...args) => (release = () => well(...args));
  const stayOnce = (response) => (stay(response), release());
  const { session, requests } = await sessionOn(t, inTurn(slow, well), stayOnce, well);
  await session.segment(5, signal);
  await session.segment(6, signal);
  assert.deepEqual(requests, ["0 /5.m4s", "1 /5.m4s&hedge=1", "0 /6.m4s"]);
});

test("it overrules a stay when it cannot hear its own machine, and names that machine", async (t) => {
  const froms = new Set();
  const fallback = (response, request) => {
    froms.add(new URL(request.url, "http://edge").searchParams.get("from"));
    (request.url.includes("hedge=1") ? stay : well)(response, request);
  };
  const { session, requests, urls } = await sessionOn(t, silent, fallback, well);
  await session.segment(5, signal);
  await session.segment(6, signal);
  assert.deepEqual(requests.slice(-2), ["1 /5.m4s&hedge=2", "1 /6.m4s"]);
  assert.deepEqual([...froms], [new URL(urls[0]).host, null]);
});

test("with two machines silent it reaches the third, and keeps the first two requests open", async (t) => {
  const held = [];
  const hold = (response) => held.push(response);
  const third = (response) => response.end(`${held.filter(({ destroyed }) => !destroyed).length} open`);
  const { session } = await sessionOn(t, hold, hold, third);
  assert.equal(text(await session.segment(5, signal)), "2 open");
});

test("a body that keeps coming is not hedged, however long it takes", async (t) => {
  const trickle = (response) => {
    let left = 25;
    const timer = setInterval(
      () => (left-- > 0 ? response.write("v") : (clearInterval(timer), response.end())),
      80,
    );
  };
  const { session, requests } = await sessionOn(t, trickle, well);
  assert.equal((await session.segment(5, signal)).length, 25);
  assert.deepEqual(requests, ["0 /5.m4s"]);
});

test("it skips the other URLs of a site that is silent", async (t) => {
  const { urls, requests } = await sessionOn(t, silent, silent, well);
  await new Session({ session: "s", next_segment: 7, urls, sites: ["a", "a", "b"] }).segment(5, signal);
  assert.deepEqual(requests, ["0 /5.m4s", "2 /5.m4s&hedge=1"]);
});

test("a refused join goes at once to the edges that the refusal names", async (t) => {
  const joined = JSON.stringify({ session: "mine", next_segment: 0, urls: [`http://127.0.0.1${PATH}`] });
  const full = (response, _, urls) =>
    response
      .writeHead(503, { "Content-Type": "application/problem+json", "Retry-After": "60" })
      .end(JSON.stringify({ edges: urls.slice(1).map((url) => new URL(url).origin) }));
  const { urls } = await sessionOn(t, full, (response) => response.destroy(), status(201, {}, joined));
  const options = { edge: new URL(urls[0]).origin, match: "final", onWait: () => assert.fail("it waited") };
  assert.equal((await join(options)).id, "mine");
});

test("every attempt at a change has the next number, across a reload too", async (t) => {
  const bodies = [];
  const record = (code) => async (response, request) => {
    bodies.push(await json(request));
    response.writeHead(code).end('{"version":1}');
  };
  const { session } = await sessionOn(t, inTurn(record(503), record(200)), record(200));
  await session.setPreferences({ language: "de" });
  await new Session(JSON.parse(JSON.stringify(session))).setPreferences({ language: "fr" });
  assert.deepEqual(
    bodies.map(({ language, attempt }) => `${language} ${attempt}`),
    ["de 1", "de 2", "fr 3"],
  );
  assert.equal(new Set(bodies.map(({ sender }) => sender)).size, 1);
});

test("a copy whose numbers another device has used is refused only once", async (t) => {
  const used = new Map();
  const { session, requests } = await sessionOn(t, async (response, request) => {
    const { sender, attempt } = await json(request);
    const rises = attempt > (used.get(sender) ?? 0);
    if (rises) used.set(sender, attempt);
    response.writeHead(rises ? 200 : 409).end("{}");
  });
  const copy = new Session(session.toJSON());
  for (const language of ["de", "fr", "es"]) await session.setPreferences({ language });
  await copy.setPreferences({ language: "en" });
  assert.equal(requests.length, 5);
});

test("leaving posts every unconfirmed receipt", async (t) => {
  const posted = new EventEmitter();
  const { session } = await sessionOn(t, async (response, request) => {
    if (request.method === "POST") posted.emit("body", await json(request));
    response.end("{}");
  });
  for (let segment = 0; segment < 30; segment++) session.acknowledge(segment, `R${segment}`);
  session.leave();
  const [{ receipts }] = await once(posted, "body");
  assert.equal(receipts.length, 30);
});

test("it says when no URL answers, and when one does again", async (t) => {
  const { session } = await sessionOn(t, inTurn(status(503), well), status(503));
  const told = [];
  session.onConnection = (connected) => told.push(connected);
  await session.segment(5, signal);
  assert.deepEqual(told, [false, true]);
});

test("a standby that fails is opened at the next fallback some seconds later, and stays there", async (t) => {
  let now = performance.now();
  t.mock.method(performance, "now", () => now);
  t.mock.method(Math, "random", () => 0);
  const { session, asked } = secureSession(t, (request) => {
    if (request.startsWith("b ")) return Promise.reject(new TypeError("Failed to fetch"));
    return !request.includes("standby") && new Response("video");
  });
  for (const [laterMs, hosts] of [
    [0, "b"],
    [10000, "bc"],
    [25000, "bc"],
  ]) {
    now += laterMs;
    await session.segment(7, signal);
    await new Promise((resolve) => setTimeout(resolve, 600));
    const standbys = asked.filter((request) => request.includes("standby"));
    assert.equal(standbys.map(([host]) => host).join(""), hosts);
  }
});

test("it opens no standby until the time that its join gave", async (t) => {
  const fetch = t.mock.method(globalThis, "fetch", async () => new Response("video"));
  let now = performance.now();
  t.mock.method(performance, "now", () => now);
  const standbys = () => fetch.mock.calls.filter((call) => call.arguments[0].includes("standby")).length;
  const urls = ["a", "b"].map((host) => `https://${host}${PATH}`);
  const session = new Session({ session: "s", next_segment: 7, urls, standby_after_ms: 5000 });
  await session.segment(7, signal);
  assert.equal(standbys(), 0);
  now += 5000;
  await session.segment(8, signal);
  while (standbys() === 0) await new Promise((resolve) => setTimeout(resolve, 50));
});

/** Three HTTPS nodes. `answer` gives a response to "HOST PATH?QUERY", or nothing to stay silent. */
function secureSession(t, answer) {
  const asked = [];
  t.mock.method(globalThis, "fetch", (url, init) => {
    asked.push(
      url.replace(/https:\/\/(\w)(\/v1\/s\/TOKEN)?/, "$1 ").replace(/wait=\d+&?|&?from=a|&fallbacks=1/g, ""),
    );
    const response = answer(asked.at(-1));
    if (response) return Promise.resolve(response);
    return new Promise((_, reject) => init.signal?.addEventListener("abort", reject));
  });
  const urls = ["a", "b", "c"].map((host) => `https://${host}${PATH}`);
  const session = new Session({ session: "s", next_segment: 7, urls });
  t.after(() => session.leave());
  return { session, asked };
}

test("when the standby raises the alarm, it hedges there", async (t) => {
  const alarm = new Response(null, { status: 204, headers: { "Touchline-Silent": "1" } });
  const answers = { "b /standby?": alarm, "b /5.m4s?hedge=1": new Response("video") };
  const { session, asked } = secureSession(t, (request) => answers[request]);
  assert.equal(text(await session.segment(5, signal)), "video");
  assert.deepEqual(asked, ["b /standby?", "a /5.m4s?", "b /5.m4s?hedge=1"]);
});

test("it moves its standby to the edge that can watch its own, and fails over there", async (t) => {
  const empty = (headers) => new Response(null, { status: 204, headers });
  const answers = {
    "b /standby?": empty({ "Touchline-Standby-At": "https://d far" }),
    "d /standby?": empty({ "Touchline-Silent": "1" }),
    "d /5.m4s?hedge=1": new Response("video"),
  };
  const { session, asked } = secureSession(t, (request) => answers[request]);
  assert.equal(text(await session.segment(5, signal)), "video");
  assert.deepEqual(asked.toSorted(), ["a /5.m4s?", ...Object.keys(answers)].toSorted());
});

test("it learns of edges from its standby, and opens that again at once", async (t) => {
  const headers = { "Touchline-Fallbacks": "https://b b, nonsense, https://d far" };
  const news = [new Response(null, { status: 204, headers })];
  const { session, asked } = secureSession(t, (request) =>
    request === "b /standby?"
      ? news.pop()
      : new Promise((resolve) => setTimeout(resolve, 50, new Response("video"))),
  );
  await session.segment(5, signal);
  assert.equal(asked.filter((request) => request === "b /standby?").length, 2);
  assert.deepEqual(
    session.toJSON().urls,
    ["a", "b", "c", "d"].map((host) => `https://${host}${PATH}`),
  );
});

test("when its connection breaks, it waits for the alarm and then asks the fallback", async (t) => {
  const alarm = new Response(null, { status: 204, headers: { "Touchline-Silent": "1" } });
  const { session, asked } = secureSession(t, (request) => {
    if (request.startsWith("a ")) return Promise.reject(new TypeError("Failed to fetch"));
    if (request !== "b /standby?") return new Response("video");
    return new Promise((resolve) => setTimeout(resolve, 50, alarm)).finally(() => asked.push("alarm"));
  });
  assert.equal(text(await session.segment(5, signal)), "video");
  assert.deepEqual(asked, ["b /standby?", "a /5.m4s?", "alarm", "b /5.m4s?"]);
});

for (const stay of [false, true])
  test(`a hedge outlives the viewer's own connection${stay ? ", until it is told to stay" : ""}`, async (t) => {
    const after = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
    const empty = (header) => new Response(null, { status: 204, headers: { [header]: "1" } });
    const { session } = secureSession(t, (request) => {
      if (request === "b /standby?") return empty("Touchline-Silent");
      if (request.startsWith("a ")) return after(50).then(() => Promise.reject(new TypeError("reset")));
      if (!request.includes("hedge")) return new Response("asked again");
      return after(100).then(() => (stay ? empty("Touchline-Stay") : new Response("hedge")));
    });
    assert.equal(text(await session.segment(5, signal)), stay ? "asked again" : "hedge");
  });

test("when the standby is silent too, it hedges at the next fallback", async (t) => {
  const { session, asked } = secureSession(t, (request) => request.startsWith("c ") && new Response("video"));
  assert.equal(text(await session.segment(5, signal)), "video");
  assert.deepEqual(asked, ["b /standby?", "a /5.m4s?", "c /5.m4s?hedge=1"]);
});

const listing = (...lines) => status(200, {}, `${lines.join("\n")}\n`);

test("a lower rendition is fetched by its listed name, and keeps the init that it was listed with", async (t) => {
  const video = (track) => status(200, { "Touchline-Track": track }, `track ${track}`);
  const { session, requests } = await sessionOn(
    t,
    inTurn(
      video(0),
      listing('#EXT-X-MAP:URI="top"', "6.m4s", '#EXT-X-MAP:URI="low"', "7.m4s?rendition=1"),
      video(1),
      video(0),
      listing('#EXT-X-MAP:URI="top"', "6.m4s", "7.m4s", "8.m4s"),
    ),
  );
  await session.nextPlaylist(signal);
  assert.equal(text(await session.segment(7, signal)), "track 1");
  assert.match(requests.at(-1), /^0 \/7\.m4s\?rendition=1/);
  assert.deepEqual((await session.nextPlaylist(signal)).match(/top|low|^\d.*/gm), [
    ...["top", "6.m4s", "low", "7.m4s?rendition=1", "top", "8.m4s"],
  ]);
  assert.equal(text(await session.segment(8, signal)), "track 0");
});

test("after an outage it asks for all that it has missed", async (t) => {
  const { session, requests } = await sessionOn(t, inTurn(well, well, well, listing("8.m4s", "9.m4s")));
  await session.nextPlaylist(signal);
  await session.nextPlaylist(signal);
  assert.equal(requests.at(-1), "0 /live.m3u8?movable=1&keys=clearkey&_HLS_msn=8&since=8");
});

test("it goes back to an edge that has served it, though the join did not name that", async (t) => {
  const { urls: later } = await sessionOn(t, inTurn(well, status(503), well));
  const moves = (response) => response.writeHead(307, { Location: `${later[0]}/5.m4s` }).end();
  const { session } = await sessionOn(t, inTurn(moves, status(503)), status(503));
  await session.segment(5, signal);
  assert.equal(text(await session.segment(6, AbortSignal.timeout(5000))), "video");
});

test("the last receipts reach the one URL that is left", async (t) => {
  const dead = (response) => response.destroy();
  const { session } = await sessionOn(t, dead, dead, status(200, {}, '{"acked":[3]}'));
  session.acknowledge(3, "R3");
  const confirmed = new Promise((resolve) => (session.onConfirmed = resolve));
  session.leave();
  assert.equal(await confirmed, 3);
});

test("after an outage that edges cannot make up for, it lists only the live edge", async (t) => {
  const kept = Array.from({ length: 150 }, (_, index) => `#EXTINF:2,\n${index + 100}.m4s`);
  const { session } = await sessionOn(t, inTurn(well, well, status(410), listing(...kept)));
  await session.nextPlaylist(signal);
  assert.deepEqual((await session.nextPlaylist(signal)).match(/^\d+/gm), ["247", "248", "249"]);
});
