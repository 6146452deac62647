// How the session treats a machine that says it is slow, against scripted nodes and a clock that the test moves.

import assert from "node:assert/strict";
import { webcrypto } from "node:crypto";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { BufferedSegments } from "../../web/buffered.js";
import { Session, join } from "../../web/session.js";

globalThis.crypto ??= webcrypto; // Debian 12 has Node.js 18, where it is not yet global.
// A real one takes real time to read. Each body here is one chunk.
globalThis.Blob = function ([bytes]) {
  return { arrayBuffer: async () => bytes?.buffer };
};

const { signal } = new AbortController();
const SLOW = { "Touchline-Load": "full", "Touchline-Wait": "8000" };
const STAY = { "Touchline-Stay": "1" };
const ALARM = { "Touchline-Silent": "1" };
const numbersIn = (playlist) => playlist.match(/^\d+/gm).map(Number);

/** Replaces the timers and the clock. The result lets that many milliseconds pass. */
function stopClock(t) {
  let now = 1;
  const timers = new Set();
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "clearTimeout", (timer) => timers.delete(timer));
  t.mock.method(globalThis, "setTimeout", (task, ms) => {
    const timer = { task, at: now + ms };
    timers.add(timer);
    return timer;
  });
  return async (ms) => {
    for (const end = now + ms; now < end; now += 10) {
      for (const timer of timers) if (timer.at <= now && timers.delete(timer)) timer.task();
      await turn();
    }
  };
}

/** A session on the plain HTTP nodes a, b and c, which answer only when the test does. The next segment is 7. */
function scripted(t) {
  const pass = stopClock(t);
  const requests = [];
  t.mock.method(globalThis, "fetch", (url, init) => {
    const { host, pathname, searchParams } = new URL(url);
    const hedge = searchParams.has("hedge") ? ` hedge=${searchParams.get("hedge")}` : "";
    const name = `${host} ${pathname.split("/").at(-1)}${hedge}`;
    const request = { host, name, wait: Number(searchParams.get("wait")), open: true };
    requests.push(request);
    return new Promise((resolve, reject) => {
      Object.assign(request, { resolve, reject });
      init.signal?.addEventListener("abort", reject);
    }).finally(() => (request.open = false));
  });
  const urls = ["a", "b", "c"].map((host) => `http://${host}/v1/s/TOKEN`);
  const session = new Session({ session: "s", next_segment: 7, urls });
  const last = (name) => requests.findLast((request) => request.name === name);
  /** With no body it is a 204. */
  const answer = async (name, headers, body = null, status = body ? 200 : 204) => {
    await pass(10);
    assert.ok(last(name)?.open, `${name} is not open`);
    const chunks = body ? [new TextEncoder().encode(body)] : [];
    const reader = { read: async () => ({ value: chunks.shift() }) };
    last(name).resolve({ status, headers: new Headers(headers), url: "", body: { getReader: () => reader } });
    await pass(30);
  };
  const hedges = () => requests.map(({ name }) => name).filter((name) => name.includes("hedge"));
  return { session, requests, last, answer, pass, hedges };
}

/** The viewer has been told that its machine is slow, and has asked for segment 5 again. */
async function toldToWait(t, headers = SLOW) {
  const world = scripted(t);
  const segment = world.session.segment(5, signal);
  await world.answer("a 5.m4s", headers);
  return { ...world, segment };
}

test("it asks with the wait that it was given, and does not hedge before that ends", async (t) => {
  const { last, answer, pass, hedges, segment } = await toldToWait(t);
  assert.equal(last("a 5.m4s").wait, 8000);
  await pass(8000);
  assert.deepEqual(hedges(), []);
  await answer("a 5.m4s", {}, "video");
  assert.equal((await segment).length, 5);
});

test("it hedges once that wait has ended", async (t) => {
  const { pass, hedges } = await toldToWait(t);
  await pass(7900);
  assert.deepEqual(hedges(), []);
  await pass(2000);
  assert.equal(hedges()[0], "c 5.m4s hedge=1");
});

test("an answer without the header ends its patience", async (t) => {
  const { last, answer, pass, hedges } = await toldToWait(t);
  assert.equal(last("a 5.m4s").wait, 8000);
  await answer("a 5.m4s", {});
  assert.ok(last("a 5.m4s").wait <= 1000);
  await pass(2000);
  assert.notDeepEqual(hedges(), []);
});

test("without a standby it keeps to its own timer", async (t) => {
  const { session, last, answer, pass, hedges } = scripted(t);
  session.segment(5, signal);
  await answer("b standby", {});
  await answer("a 5.m4s", SLOW);
  assert.ok(last("a 5.m4s").wait <= 1000);
  await pass(2000);
  assert.notDeepEqual(hedges(), []);
});

for (const [given, asked] of [
  ["99999999", 10000],
  ["-5", 300],
  ["soon", 300],
]) {
  test(`Touchline-Wait: ${given} gives a wait of ${asked}`, async (t) => {
    const { last } = await toldToWait(t, { "Touchline-Wait": given });
    assert.equal(last("a 5.m4s").wait, asked);
  });
}

test("the alarm brings a hedge at once, from each request that is waiting", async (t) => {
  const { session, answer, pass, hedges } = await toldToWait(t);
  session.nextPlaylist(signal);
  await pass(3000);
  await answer("b standby", ALARM);
  assert.deepEqual(hedges(), ["b 5.m4s hedge=1", "b 7.m4s hedge=1"]);
});

test("a silent fallback does not put the next hedge off past the deadline", async (t) => {
  const { session, answer, pass, hedges } = scripted(t);
  session.segment(5, signal);
  await answer("b standby", {});
  await pass(1400);
  assert.deepEqual(hedges(), ["b 5.m4s hedge=1", "c 5.m4s hedge=1"]);
});

test("its patience ends with its standby", async (t) => {
  const { answer, pass, hedges } = await toldToWait(t);
  await answer("b standby", {});
  await pass(1500);
  assert.equal(hedges()[0], "b 5.m4s hedge=1");
});

test("after a false alarm it holds the standby again, and heeds the next", async (t) => {
  const { answer, pass, hedges } = await toldToWait(t);
  await answer("b standby", ALARM);
  await answer("b 5.m4s hedge=1", STAY);
  await pass(3000);
  assert.equal(hedges().length, 1);
  await answer("b standby", ALARM);
  assert.equal(hedges().length, 2);
});

test("a viewer who gets only 204s opens its standby again", async (t) => {
  const { last, answer, pass } = await toldToWait(t);
  await answer("b standby", ALARM);
  await answer("a 5.m4s", SLOW);
  await pass(1500);
  assert.ok(last("b standby").open);
});

test("a fallback that is no better off is not asked twice", async (t) => {
  const { session, answer, pass, hedges } = scripted(t);
  session.segment(5, signal);
  await answer("b standby", {});
  await pass(1100);
  await answer("b 5.m4s hedge=1", { ...STAY, ...SLOW });
  await pass(7000);
  assert.equal(hedges().length, 1);
});

test("a playlist is waited for as patiently, until the alarm", async (t) => {
  const { session, answer, pass, hedges } = scripted(t);
  const playlist = session.nextPlaylist(signal);
  await answer("a 7.m4s", SLOW, "video");
  await pass(6000);
  assert.deepEqual(hedges(), []);
  await answer("b standby", ALARM);
  await answer("b live.m3u8 hedge=1", {}, "7.m4s\n");
  assert.ok((await playlist).endsWith("SEQUENCE:7\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n#EXTINF:0,\n7.m4s\n"));
});

test("a stay with a wait is not overruled until that ends, and the request stays open", async (t) => {
  const { session, answer, pass, hedges } = scripted(t);
  const segment = session.segment(5, signal);
  await pass(1200);
  await answer("c 5.m4s hedge=1", { ...STAY, ...SLOW });
  await pass(7800);
  assert.deepEqual(hedges(), ["c 5.m4s hedge=1"]);
  await pass(300);
  await answer("c 5.m4s hedge=2", { ...STAY, ...SLOW });
  await pass(7800);
  await answer("a 5.m4s", {}, "video");
  assert.equal((await segment).length, 5);
});

test("when nothing answers at all, the request fails and goes to the next URL", async (t) => {
  const { last, pass, requests } = await toldToWait(t);
  await pass(18000);
  assert.ok(last("a 5.m4s").open);
  const mostAtAHost = Math.max(
    ...["a", "b", "c"].map((at) => requests.filter(({ host, open }) => open && host === at).length),
  );
  assert.equal(mostAtAHost, 2, "a standby and a hedge");
  await pass(1500);
  assert.ok(!last("a 5.m4s").open);
  assert.ok((last("b 5.m4s") ?? last("c 5.m4s")).open);
});

/** Answers each request as it comes, for that long. `how` gives a status, 0 to break, or nothing to stay silent. */
async function answerAll({ requests, pass }, ms, how) {
  const from = requests.length - 1;
  for (let left = ms; left > 0; left -= 50) {
    for (const request of requests.filter(({ open, seen }) => open && !seen)) {
      request.seen = true;
      const status = how(request);
      if (status === 0) request.reject(new TypeError("reset"));
      else if (status) request.resolve({ status, headers: new Headers(), url: "" });
    }
    await pass(50);
  }
  return requests.slice(from + 1);
}

for (const [fault, status] of [
  ["refuses connections", 0],
  ["is silent", undefined],
]) {
  test(`while every edge ${fault}, video and receipts together dial once in 8 s`, async (t) => {
    const world = scripted(t);
    world.session.segment(5, signal);
    world.session.acknowledge(3, "R3");
    await answerAll(world, 40000, () => status);
    const made = await answerAll(world, 160000, () => status);
    assert.ok(made.length >= 15 && made.length <= 21, `${made.length} requests`);
  });
}

test("a segment between two failures earns no token", async (t) => {
  const world = scripted(t);
  (async () => {
    for (let number = 5; ; number++) await world.session.segment(number, signal);
  })();
  let asked = 0;
  const how = ({ name }) => (name.includes("standby") || asked++ % 2 ? 0 : 200);
  await answerAll(world, 24000, how);
  const made = await answerAll(world, 80000, how);
  assert.ok(made.length <= 2 * 11, `${made.length} requests`);
});

test("with no token left, it asks the edge that refuses it again, and is served within 4 s of its return", async (t) => {
  const world = scripted(t);
  const segment = world.session.segment(5, signal);
  const refuse = ({ name }) => (name.includes("standby") ? 0 : 503);
  await answerAll(world, 40000, refuse);
  const hosts = (await answerAll(world, 80000, refuse)).map(({ host }) => host);
  assert.ok(hosts.filter((host, at) => at > 0 && host !== hosts[at - 1]).length <= 11, hosts.join(""));
  await answerAll(world, 4100, () => 200);
  assert.ok(await Promise.race([segment, turn()]));
});

test("when only its connection breaks, it dials its own machine again", async (t) => {
  const { session, last, answer, pass } = scripted(t);
  session.segment(5, signal);
  await answer("b standby", {});
  await answer("a 5.m4s", {});
  last("a 5.m4s").reject(new TypeError("reset"));
  await pass(20);
  assert.ok(last("a 5.m4s").open);
  last("a 5.m4s").reject(new TypeError("refused"));
  await pass(20);
  assert.ok(last("b 5.m4s").open);
});

test("a player that is behind does not fetch a segment twice", async (t) => {
  const { session, answer, requests } = scripted(t);
  for (const number of [7, 8, 9]) {
    const playlist = session.nextPlaylist(signal);
    await answer(`a ${number}.m4s`, {}, `video ${number}`);
    await answer("a live.m3u8", {}, "7.m4s\n8.m4s\n9.m4s\n".slice(0, 6 * (number - 6)));
    await playlist;
  }
  const before = requests.length;
  const segments = [7, 8, 9].map((number) => session.segment(number, signal));
  await turn();
  await turn();
  assert.equal(requests.length, before);
  const texts = (await Promise.all(segments)).map((bytes) => new TextDecoder().decode(bytes));
  assert.deepEqual(texts, ["video 7", "video 8", "video 9"]);
});

test("what was fetched ahead of the player is fetched again after a change", async (t) => {
  const { session, answer, pass } = scripted(t);
  const playlist = session.nextPlaylist(signal);
  await answer("a 7.m4s", {}, "old sponsor");
  await answer("a live.m3u8", {}, "7.m4s\n");
  await playlist;
  session.setPreferences({});
  await answer("a preferences", {}, '{"version":2}');
  await pass(5000);
  const segment = session.segment(7, signal);
  await answer("a 7.m4s", {}, "new sponsor");
  assert.equal(new TextDecoder().decode(await segment), "new sponsor");
});

test("receipts are given up when the service refuses them, but not when a proxy does", async (t) => {
  const { session, answer, pass } = scripted(t);
  session.acknowledge(3, "R3");
  await pass(5000);
  await answer("a acks", { "Content-Type": "text/html" }, "Sign in to this network", 403);
  assert.deepEqual(session.toJSON().receipts, [[3, "R3"]]);
  await pass(5000);
  await answer("a acks", { "Content-Type": "application/json" }, '{"message":"Forbidden"}', 403);
  assert.deepEqual(session.toJSON().receipts, [[3, "R3"]]);
  await pass(5000);
  await answer("a acks", { "Content-Type": "application/problem+json" }, "{}", 403);
  assert.deepEqual(session.toJSON().receipts, []);
});

/** Below 128, ID3 and MP4 write a size alike, and in ASCII. */
const size = (bytes) => `\0\0\0${String.fromCharCode(bytes)}`;

function tagOf(name, value) {
  const text = `\x03touchline.${name}\0${JSON.stringify(value)}`;
  return `ID3\x04\0\0${size(text.length + 10)}TXXX${size(text.length)}\0\0${text}`;
}

function segmentShowing(version) {
  const tag = tagOf("viewer", { preferences: { version } });
  const box = `emsg\x01${"\0".repeat(23)}scheme\0\0${tag}`;
  return size(box.length + 4) + box;
}

for (const [version, again] of [
  [1, true],
  [2, false],
]) {
  test(`just after version 2, a held segment of ${version} is ${again ? "" : "not "}fetched again`, async (t) => {
    const { session, requests, answer, pass } = scripted(t);
    session.setPreferences({});
    await answer("a preferences", {}, '{"version":2}');
    const playlist = session.nextPlaylist(signal);
    await answer("a 7.m4s", {}, segmentShowing(version));
    await answer("a live.m3u8", {}, "7.m4s\n");
    await playlist;
    await pass(1000);
    session.segment(7, signal);
    await pass(10);
    assert.equal(requests.filter(({ name }) => name === "a 7.m4s").length, again ? 2 : 1);
  });
}

/** Lists 30 segments of 2 s. */
const playlistFrom = (first) =>
  `#EXT-X-MEDIA-SEQUENCE:${first}\n${Array.from({ length: 30 }, (_, index) => `#EXTINF:2,\n${first + index}.m4s\n`).join("")}`;

test("a segment that is held back stays listed, until edges would no longer have it", async (t) => {
  const { session, answer } = scripted(t);
  let newest = 6;
  const advance = async (first) => {
    const playlist = session.nextPlaylist(signal);
    await answer(`a ${newest + 1}.m4s`, {}, "video");
    await answer("a live.m3u8", {}, playlistFrom(first));
    newest = first + 29;
    return numbersIn(await playlist);
  };
  await advance(0);
  session.segment(20, signal);
  assert.equal((await advance(10))[0], 10);
  for (const first of [30, 50, 70, 90, 110]) {
    assert.deepEqual(await advance(first), [...Array(first + 30).keys()].slice(18));
  }
  assert.equal((await advance(130))[0], 25);
  assert.equal((await advance(131))[0], 26);
});

test("it reads the playlist even if a slow machine holds the next segment back", async (t) => {
  const { session, answer, pass } = scripted(t);
  const playlist = session.nextPlaylist(signal);
  await answer("a 7.m4s", SLOW);
  for (let waits = 0; waits < 3; waits++) {
    await pass(8000);
    await answer("a 7.m4s", SLOW);
  }
  await answer("a live.m3u8", {}, playlistFrom(0));
  const body = (await playlist).replace("#EXT-X-DISCONTINUITY-SEQUENCE:0\n", "");
  assert.equal(body.slice(body.indexOf("#EXT-X-MEDIA-SEQUENCE")), playlistFrom(0));
});

test("it tells the app when its machine is full, and when that is over", async (t) => {
  const { session, answer } = scripted(t);
  const told = [];
  session.onLoad = (load) => told.push(load);
  session.segment(5, signal);
  for (const headers of [{}, SLOW, SLOW, {}]) await answer("a 5.m4s", headers);
  assert.deepEqual(told, ["full", null]);
});

test("a join tells a full network from any other refusal", async (t) => {
  const { answer, pass } = scripted(t);
  const told = [];
  join({ edge: "http://a", match: "final", onWait: (_, full) => told.push(full) });
  await answer("a sessions", { "Retry-After": "1" }, null, 503);
  await pass(1000);
  await answer("a sessions", { "Retry-After": "1", "Touchline-Load": "full" }, null, 503);
  assert.deepEqual(told, [false, true]);
});

for (const [header, pauseMs] of [
  ["600", 600],
  ["99999", 1000],
  ["soon", 0],
]) {
  test(`after Touchline-Pause: ${header} it reads the playlist at once, and asks again in ${pauseMs} ms`, async (t) => {
    const { session, last, answer, pass } = scripted(t);
    const playlist = session.nextPlaylist(signal);
    await answer("a 7.m4s", { "Touchline-Pause": header }, "video");
    await answer("a live.m3u8", {}, playlistFrom(5));
    await playlist;
    session.nextPlaylist(signal);
    session.segment(5, signal);
    await pass(Math.max(pauseMs - 100, 10));
    assert.ok(last("a 5.m4s"), "an older segment does not wait");
    assert.equal(Boolean(last("a 35.m4s")), pauseMs === 0);
    await pass(100);
    assert.ok(last("a 35.m4s"));
  });
}

test("it is not called cut off while a fallback is within its wait", async (t) => {
  const { session, answer, last, pass, hedges } = scripted(t);
  const connection = [];
  session.onConnection = (connected) => connection.push(connected);
  const first = session.segment(7, signal);
  await answer("a 7.m4s", { "Touchline-Age": "0" }, "video");
  await first;
  // Segments of 6 s are overdue for most of their length.
  session.segment(8, signal);
  await pass(10);
  for (let poll = 0; poll < 6; poll++) {
    await pass(last("a 8.m4s").wait);
    await answer("a 8.m4s", {});
  }
  while (hedges().length < 2) await pass(10);
  await pass(last(hedges()[1]).wait + 250);
  assert.deepEqual(connection, []);
  await pass(5000);
  assert.deepEqual(connection, [false]);
});

for (const [downloadMs, flushedFromS] of [
  [0, 6],
  [4000, 12],
]) {
  test(`with downloads of ${downloadMs} ms, a change empties the buffer from ${flushedFromS} s`, async (t) => {
    const { session, last, answer, pass } = scripted(t);
    const playlist = session.nextPlaylist(signal);
    await pass(10);
    let chunks = downloadMs / 100;
    const read = () =>
      new Promise((resolve) => setTimeout(() => resolve({ value: chunks-- > 0 && new Uint8Array(1) }), 100));
    last("a 7.m4s").resolve({
      status: 200,
      headers: new Headers(),
      url: "",
      body: { getReader: () => ({ read }) },
    });
    await pass(downloadMs + 150);
    await answer("a live.m3u8", {}, "#EXTINF:6,\n7.m4s\n");
    await playlist;

    const [handlers, flushed] = [{}, []];
    const hls = {
      latestLevelDetails: { startSN: 0 },
      on: (event, handler) => (handlers[event] = handler),
      trigger: (_, { startOffset }) => flushed.push(startOffset),
    };
    const Hls = { Events: { FRAG_PARSING_METADATA: "metadata" } };
    const buffered = new BufferedSegments(Hls, hls, { currentTime: 0 }, session);
    for (const segment of [1, 2]) {
      const tags = [tagOf("viewer", { segment, preferences: { version: 1 } }), tagOf("overlay", {})];
      const samples = tags.map((tag) => ({ data: new TextEncoder().encode(tag) }));
      handlers.metadata("", { frag: { start: 6 * segment }, samples });
    }
    session.preferences = { version: 2 };
    buffered.replaceStale();
    assert.deepEqual(flushed, [flushedFromS]);
  });
}
