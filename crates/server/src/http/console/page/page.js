// Asks this node for its view of the cluster, again and again, and draws it.
// Names and keys come from users, so they reach the page only as text.

import { brief, clock, size, whole } from "./canvas.js";
import { drawMap } from "./map.js";
import { drawPlot } from "./plot.js";

const EVENT_TONES = { down: "bad", failover: "warm", move: "cool", up: "calm" };
const unbroken = (text) => text.replaceAll("-", "-\u2060");
const byId = (id) => document.getElementById(id);

function element(tag, content, className = "") {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...[content].flat());
  return made;
}

function figure(id, value, unit = "", tone = "") {
  byId(id).replaceChildren(value, element("small", unit));
  byId(id).className = tone;
}

function health(text, tone) {
  Object.assign(byId("health"), { textContent: text, className: tone });
}

function survived(resilience) {
  if (!resilience) return ["–"];
  const losses = [["a zone", resilience.zone], ["a machine", resilience.machine]];
  const [loss, outlook] = losses.find(([, outlook]) => outlook?.exposed === 0) ?? [];
  if (!loss) return ["nothing", "", "warm"];
  return outlook.shortfall ? [loss, `${size(outlook.shortfall[1]).join(" ")} short`, "warm"] : [loss];
}

const number = (text) => element("td", text, "number");

function party(who) {
  if (!who?.pid) return element("td", element("small", "no session"));
  const cell = element("td", [element("small", `pid ${who.pid} `), element("code", who.statement ?? "")]);
  return Object.assign(cell, { title: who.statement ?? "" });
}

function drawQueues(queues) {
  byId("queues-panel").hidden = !queues.length;
  byId("queues").replaceChildren(...queues.map(({ table, key, waiters, longest_ms, holder, waiter }) =>
    element("tr", [
      element("td", [element("b", table), ` ${key}`]),
      number(whole(waiters)),
      number(`${brief(longest_ms / 1000)} s`),
      party(holder),
      party(waiter),
    ])));
}

function drawStatements(statements) {
  const rows = statements.map(({ text, share, calls_a_second, mean_ms, errors_a_second }) =>
    element("tr", [
      Object.assign(element("td", element("code", text)), { title: text }),
      number(`${whole(100 * share)}%`),
      ...[calls_a_second, mean_ms, errors_a_second].map((value) => number(brief(value))),
    ]));
  const none = element("tr", element("td", element("small", "None has ended since the console was opened.")));
  byId("statements").replaceChildren(...(rows.length ? rows : [none]));
}

function draw(view) {
  const { nodes, partition_count: all, serving, stalled, replicated } = view;
  const down = nodes.filter((node) => node.state === "down").length;
  if (!all) health("Not in a cluster yet", "warm");
  else if (stalled) health(`${whole(stalled)} of ${whole(all)} partitions are not serving`, "bad");
  else if (serving < all) health(`${whole(all - serving)} of ${whole(all)} partitions are changing hands`, "warm");
  else if (view.queues[0]?.longest_ms >= 1000) health(`Serving, but a lock on ${view.queues[0].table} holds transactions up`, "warm");
  else if (nodes.length === 1) health("One node alone: no replicas", "warm");
  else if (replicated < all) health("Serving, but some partitions lack a whole replica", "warm");
  else if (down) health(`Serving, with ${down} of ${whole(nodes.length)} nodes down`, "warm");
  else health("All partitions are serving, with two copies each", "calm");
  byId("source").textContent = `seen from ${view.source} at ${clock(view.at)}`;

  const last = view.history.at(-1);
  figure("commits", last ? whole(last.commits) : "–");
  figure("p99", last?.p99_ms ? brief(last.p99_ms) : "–", "ms");
  figure("refusals", last ? whole(last.refusals) : "–");
  figure("nodes", whole(nodes.length - down), `of ${whole(nodes.length)}`, down ? "warm" : "");
  figure("partitions", whole(replicated), `of ${whole(all)}`, replicated < all ? "warm" : "");
  figure("bytes", ...size(nodes.reduce((sum, node) => sum + node.bytes, 0)));
  figure("survives", ...survived(view.resilience));

  drawPlot(byId("throughput"), view, [["refusals", "bad"], ["commits", "calm"]]);
  drawPlot(byId("latency"), view, [["p50_ms", "cool"], ["p99_ms", "warm"]], { logarithmic: true });
  drawMap(nodes);
  drawQueues(view.queues);
  drawStatements(view.statements);

  byId("hot-rows").replaceChildren(...view.hot_rows.map(({ table, key, node, rate }) => {
    const row = element("li", [element("b", table), element("span", key), element("small", node), whole(rate)]);
    row.style.setProperty("--share", `${(100 * rate) / view.hot_rows[0].rate}%`);
    return row;
  }));
  byId("events").replaceChildren(...view.events.map(({ at, kind, text }) =>
    element("li", [element("time", clock(at)), element("i", "", EVENT_TONES[kind]), unbroken(text)])));
}

let view;
addEventListener("resize", () => view && draw(view));

for (;;) {
  const pause = new Promise((resolve) => setTimeout(resolve, view?.refresh_ms ?? 1000));
  try {
    const address = new URL("console/view", location.origin + location.pathname);
    const response = await fetch(address, { signal: AbortSignal.timeout(20_000) });
    view = await response.json();
    document.body.className = "";
  } catch {
    document.body.className = "stale";
    health("This node does not answer; any other serves the same page", "bad");
  }
  if (view && !document.body.className) draw(view);
  await pause;
}
