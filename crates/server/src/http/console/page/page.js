// Asks this node for its view of the cluster, again and again, and draws it.
// Names and keys come from users, so they reach the page only as text.

import { clock, plain, size, whole } from "./canvas.js";
import { drawMap } from "./map.js";
import { drawPlot } from "./plot.js";

const EVENT_TONES = { down: "bad", failover: "warm", move: "cool", up: "calm", gap: "cool" };
const SEVERITY_TONES = { page: "bad", ticket: "warm", notice: "cool" };
const unbroken = (text) => text.replaceAll("-", "-\u2060");
const byId = (id) => document.getElementById(id);

function element(tag, content, className = "") {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...[content].flat());
  return made;
}

/** Leaves the rows alone while some of their text is selected, so that it can be copied. */
function fill(id, rows) {
  const selection = getSelection();
  if (selection.isCollapsed || !byId(id).contains(selection.anchorNode)) byId(id).replaceChildren(...rows);
}

function figure(id, value, unit = "", tone = "") {
  byId(id).replaceChildren(value, element("small", unit));
  byId(id).className = tone;
}

function health(text, tone) {
  Object.assign(byId("health"), { textContent: text, className: tone });
}

function drawFindings(findings) {
  const headline = findings.find(({ severity, name }) => severity !== "notice" || ["moving", "no_cluster", "planned_restart"].includes(name));
  const gravest = findings.find(({ severity }) => severity === "page") ?? headline;
  if (headline) health(headline.text, SEVERITY_TONES[gravest.severity]);
  else health("All partitions are serving, with two copies each", "calm");
  byId("findings").hidden = !findings.length;
  fill("findings", findings.map(({ severity, text, advice }) =>
    element("li", [element("i", "", SEVERITY_TONES[severity]), `${text}. `, element("small", advice.replaceAll("`", ""))])));
}

function drawLimits({ nodes, findings }) {
  const tone = (...names) => SEVERITY_TONES[findings.find(({ name }) => names.includes(name))?.severity] ?? "";
  const worst = (measure) => nodes
    .map((node) => [node.vitals && measure(node.vitals), node.name])
    .filter(([value]) => Number.isFinite(value))
    .sort(([one], [other]) => other - one)[0];
  const memory = worst((it) => it.memory_bytes && it.memory_bytes / it.memory_limit);
  figure("memory", memory ? `${whole(100 * memory[0])}%` : "–", memory?.[1], tone("memory_full"));
  const disk = worst((it) => -(it.disk_free_bytes ?? NaN));
  figure("disk", disk ? size(-disk[0]).join(" ") : "–", disk?.[1], tone("disk_full"));
  const lacksArchive = findings.some(({ name }) => name === "no_archive");
  const lag = worst((it) => it.archive_lag_seconds);
  figure("archive", lag ? lag[0].toFixed(1) : "–", lag ? "s" : lacksArchive ? "no archive" : "", tone("archive_behind", "archive_failing", "archive_stale"));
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
  if (!who) return element("td", element("small", "no session"));
  const cell = element("td", [element("small", `pid ${who.pid}, ${who.state} `), element("code", who.statement)]);
  return Object.assign(cell, { title: who.statement });
}

function drawQueues({ queues, more_queues }) {
  const all = queues.length + more_queues;
  byId("queue-count").textContent = `(${more_queues ? `${queues.length} of ` : ""}${whole(all)} lock${all === 1 ? "" : "s"})`;
  byId("queues-panel").hidden = !queues.length;
  fill("queues", queues.map(({ table, key, waiters, longest_ms, holder, waiter }) =>
    element("tr", [
      element("td", [element("b", table), ` ${key}`]),
      number(whole(waiters)),
      number(`${plain(longest_ms / 1000)} s`),
      party(holder),
      party(waiter),
    ])));
}

const code = (text) => Object.assign(element("td", element("code", text)), { title: text });

function drawRunning(running) {
  byId("running-panel").hidden = !running.length;
  fill("running", running.map(({ statement, application, state, pid, millis }) =>
    element("tr", [code(statement), element("td", application), element("td", state), number(`${pid}`), number(`${plain(millis / 1000)} s`)])));
}

function drawStatements(statements) {
  for (const button of byId("orders").querySelectorAll("button")) button.ariaPressed = button.value === order;
  const sorted = statements.toSorted((one, other) => other[order] - one[order]);
  const rows = sorted.map(({ text, share, calls_a_second, mean_ms, longest_ms, errors_a_second }) =>
    element("tr", [
      code(text),
      number(`${whole(100 * share)}%`),
      ...[calls_a_second, mean_ms, longest_ms, errors_a_second].map((value) => number(plain(value))),
    ]));
  const none = element("tr", element("td", element("small", "None has ended in the last few minutes.")));
  fill("statements", rows.length ? rows : [none]);
}

function draw(view) {
  const { nodes, partition_count: all, replicated } = view;
  const down = nodes.filter((node) => node.state === "down").length;
  drawFindings(view.findings);
  byId("source").textContent = `seen from ${view.source} at ${clock(view.at)}`;

  const last = view.history.at(-1);
  figure("commits", last ? whole(last.commits) : "–");
  figure("p99", last?.p99_ms ? plain(last.p99_ms) : "–", "ms");
  figure("refusals", last ? whole(last.refusals) : "–");
  figure("nodes", whole(nodes.length - down), `of ${whole(nodes.length)}`, down ? "warm" : "");
  figure("partitions", whole(replicated), `of ${whole(all)}`, replicated < all ? "warm" : "");
  figure("bytes", ...size(nodes.reduce((sum, node) => sum + node.bytes, 0)));
  figure("survives", ...survived(view.resilience));

  drawPlot(byId("throughput"), view, [["refusals", "bad"], ["commits", "calm"]]);
  drawPlot(byId("latency"), view, [["longest_ms", "bad"], ["p50_ms", "cool"], ["p99_ms", "warm"]], { logarithmic: true });
  drawMap(nodes);
  drawLimits(view);
  drawQueues(view);
  drawRunning(view.running);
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
let order = "share";
let watchdog;

const isStale = () => document.body.className === "stale";
const redraw = () => view && !isStale() && draw(view);

function markStale(isRefused) {
  document.body.className = "stale";
  if (isRefused) return health("This node refuses the token; reload the page to log in again", "bad");
  health("This node does not answer; any other serves the same page", "bad");
  if (view) drawMap(view.nodes.map((node) => (node.name === view.source ? { ...node, state: "down" } : node)));
}

addEventListener("resize", redraw);
byId("orders").onclick = ({ target }) => {
  order = target.value ?? order;
  redraw();
};

for (;;) {
  const interval = view?.refresh_ms ?? 1000;
  const pause = new Promise((resolve) => setTimeout(resolve, interval));
  // A paused node accepts the request, and says nothing.
  watchdog = setTimeout(markStale, 3 * interval);
  try {
    const address = new URL("console/view", location.origin + location.pathname);
    const response = await fetch(address, { signal: AbortSignal.timeout(20_000) });
    if (response.status === 401) {
      markStale(true);
    } else {
      view = await response.json();
      document.body.className = "";
    }
  } catch {
    markStale();
  }
  clearTimeout(watchdog);
  redraw();
  await pause;
}
