// Looks for what the servers have and the API's description lacks.
//
// Most routers are chains of conditions, so they cannot be listed. Instead, every word that their sources spell is
// tried in every folder of the described paths, with every method. So is each described path, at both kinds of node.
// A request that is answered otherwise than one for a made-up word has found a route.
//
// This cannot see a route that has no word of its own, one whose word is built at run time or is in a file that
// never reads a path, or one that goes on past its first new word, unless the source spells all of it at once.

import { readFileSync, readdirSync } from "node:fs";
import { Agent, request } from "node:http";

const SOURCES = new URL("../../../src/", import.meta.url);
const METHODS = ["GET", "PUT", "POST", "DELETE"];
const CONNECTIONS = 16;
const MADE_UP = "zzzz";

const sourcesOf = (role) =>
  [`${role}/`, "admin/"].flatMap((folder) =>
    readdirSync(new URL(folder, SOURCES), { recursive: true })
      .filter((name) => /\.(cpp|h)$/.test(name))
      .map((name) => readFileSync(new URL(folder + name, SOURCES), "utf8").replace(/^#include.*/gm, "")),
  );

const matchesIn = (sources, pattern) =>
  new Set(sources.flatMap((source) => [...source.matchAll(pattern)].map((match) => match[1])));

/** The query parameters, and the headers of Touchline's own, that the servers read. */
export function inputsRead() {
  const sources = ["edge", "origin"].flatMap(sourcesOf);
  return [
    ...matchesIn(sources, /parameter\("([^"]+)"\)/g),
    ...matchesIn(sources, /[.>]header\("(Touchline-[^"]+)"\)/g),
  ];
}

function wordsOf(role) {
  const routers = sourcesOf(role).filter((source) =>
    /request\.(http\.)?path|path_parts|_prefix =/.test(source),
  );
  return [...matchesIn(routers, /"\/?(?!touchline_)([a-z][\w.*/-]*?)\/?"/g)].map((word) =>
    word.replaceAll("*", "1"),
  );
}

/** The path's folders, and the path itself unless it names a file. */
const foldersOf = (path) =>
  path
    .split("/")
    .map((_, depth, parts) => parts.slice(0, depth + 1).join("/"))
    .filter((folder) => !/\.|\/$|\{file\}/.test(folder));

const patternOf = (path) => new RegExp(`^${path.replaceAll(".", "\\.").replace(/\{\w+\}/g, "[^/]+")}$`);

/** Each as "METHOD path". `values` gives a real value for those of the paths' parameters that need one. */
export async function undescribedRoutes(operations, role, node, headers, values) {
  const { hostname, port } = new URL(node);
  const agent = new Agent({ keepAlive: true });
  const send = (method, path) =>
    new Promise((resolve, reject) => {
      const target = path.replace(/\{(\w+)\}/g, (_, name) => values[name] ?? "1");
      const read = (answer) => {
        let text = `${answer.statusCode} `;
        answer.on("data", (piece) => (text += piece)).on("end", () => resolve(text));
      };
      request({ hostname, port, path: target, method, headers, agent }, read).on("error", reject).end();
    });
  // An edge answers 503 if a segment comes while it is making sure of a refusal.
  const answerTo = async (method, path, triesLeft = 3) => {
    const answer = await send(method, path);
    return answer.startsWith("503") && triesLeft > 0 ? answerTo(method, path, triesLeft - 1) : answer;
  };

  const own = operations.filter((operation) => operation["x-served-by"].includes(role));
  const described = own.map(({ method, path }) => ({ method, pattern: patternOf(path) }));
  const isDescribed = (method, path) => described.some((it) => it.method === method && it.pattern.test(path));

  const words = wordsOf(role);
  const folders = new Set(own.flatMap(({ path }) => foldersOf(path)));
  const paths = new Set(operations.map(({ path }) => path));
  const tries = new Set([
    ...paths,
    ...[...folders].flatMap((folder) =>
      words.filter((word) => folder === "" || !word.startsWith("v1")).map((word) => `${folder}/${word}`),
    ),
  ]);

  const remembered = new Map();
  const answerToMadeUp = (method, path) => {
    if (!remembered.has(method + path)) remembered.set(method + path, answerTo(method, path));
    return remembered.get(method + path);
  };
  const isRoute = async (method, path) => {
    const answer = await answerTo(method, path);
    const sibling = path.replace(/[^/.]*(\.\w+)?$/, `${MADE_UP}$1`);
    if (answer === (await answerToMadeUp(method, sibling))) return false;
    // A router that takes all under a described path refuses other methods on it in its own words.
    const mayBeRefusal = paths.has(path) && answer.startsWith("404");
    return !mayBeRefusal || answer !== (await answerToMadeUp(method, `${path}/${MADE_UP}`));
  };

  const found = [];
  const pending = [...tries].flatMap((path) => METHODS.map((method) => [method, path])).values();
  const work = async () => {
    for (const [method, path] of pending) {
      if (!isDescribed(method, path) && (await isRoute(method, path))) found.push(`${method} ${path}`);
    }
  };
  await Promise.all(Array.from({ length: CONNECTIONS }, work));
  agent.destroy();
  return found;
}
