// How long messages wait: over the last minutes, by stage, and what holds them up.
import { byId, count, element, machineLink, note, plural, render, table } from "./common.js";
import { drawList } from "./lists.js";
import { linkTo, model } from "./model.js";

const STAGES = {
  buffer: "in the send buffer",
  room: "for room in the queue",
  window: "for credit",
  slot: "for the sender's frame",
  wire: "on links",
  relay_input: "unread at relays",
  relay_slot: "for relays' frames",
  repair: "for a route or a resend",
  arrivals: "among arrivals",
  reader: "until the reader runs",
  queue: "behind other messages",
};
const [WIDTH, HEIGHT, LEFT, MARGIN] = [420, 170, 52, 16];
const SPANS_MS = [60_000, 120_000, 300_000, 600_000];
// No line is drawn across a longer time with no figures.
const LONGEST_STEP_MS = 8000;

export const waitOf = (ms) => (ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${Number(ms.toPrecision(ms >= 100 ? 3 : 2))} ms`);

export const shareOf = (percent) => `${Number(percent.toPrecision(2))}%`;

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

// The scale is logarithmic, since a p99 can be a hundred times its p50.
function plot(history) {
  const span = SPANS_MS.find((ms) => ms >= history[0].age_ms) ?? SPANS_MS.at(-1);
  const power = (ms) => Math.log10(Math.max(ms, 0.01));
  const low = Math.floor(power(Math.min(...history.map(({ p50_ms }) => p50_ms))));
  const high = Math.max(low + 1, Math.ceil(power(Math.max(...history.map(({ p99_ms }) => p99_ms)))));
  const x = (age) => (WIDTH - Math.min(age / span, 1) * (WIDTH - LEFT)).toFixed(1);
  const y = (ms) => (MARGIN / 2 + (high - power(ms)) / (high - low) * (HEIGHT - 1.5 * MARGIN)).toFixed(1);
  const line = (name) => shape("path", { class: name, d: history.map((point, index) => {
    const joins = index > 0 && history[index - 1].age_ms - point.age_ms < LONGEST_STEP_MS;
    return `${joins ? "L" : "M"}${x(point.age_ms)} ${y(point[`${name}_ms`])}h0`;
  }).join("") });
  const rules = Array.from({ length: high - low + 1 }, (_, step) => 10 ** (low + step)).flatMap((ms) => [
    shape("path", { class: "rule", d: `M${LEFT} ${y(ms)}H${WIDTH}` }),
    shape("text", { x: LEFT - 6, y: y(ms), dy: "0.35em", "text-anchor": "end" }, waitOf(ms))]);
  return shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "The p50 and p99 of waits, over time" },
    ...rules, line("p99"), line("p50"),
    shape("text", { x: LEFT, y: HEIGHT - 2 }, `${span / 60_000} min ago`),
    shape("text", { x: WIDTH, y: HEIGHT - 2, "text-anchor": "end" }, "now"));
}

function stageRows({ typical_ms: typical, slowest_ms: slowest }) {
  const cell = (stages, stage) => element("span", {}, waitOf(stages[stage]),
    element("meter", { max: Object.values(stages).reduce((sum, ms) => sum + ms), value: stages[stage] }));
  return Object.keys(typical).filter((stage) => Math.max(typical[stage], slowest[stage]) >= 0.005)
    .map((stage) => [STAGES[stage] ?? stage, cell(typical, stage), cell(slowest, stage)]);
}

function placeOf({ kind, worker_id: id, machines }) {
  if (kind === "worker") return linkTo(id);
  const [first, second] = machines.map(machineLink);
  const words = { machine: ["machine ", first], link: ["the link between ", first, " and ", second] };
  return element("span", {}, ...(words[kind] ?? ["the way from ", first, " to ", second]));
}

export const CAUSE_HEADINGS = ["Held up by", "Share", "For about"];

export const causeRow = (cause) => [
  element("span", {}, placeOf(cause), element("small", { className: "whose" }, STAGES[cause.stage] ?? cause.stage)),
  shareOf(cause.percent), waitOf(cause.delay_ms)];

export function drawWaits() {
  const { waits } = model;
  const hasFigures = !waits.error && waits.p50_ms !== null;
  render(byId("wait-plot"), ...(waits.history.length > 0 ? [plot(waits.history)] : []));
  render(byId("wait-now"), ...(hasFigures ? ["p50", "p99"].map((name) =>
    element("span", { className: `badge ${name}` }, `${name} ${waitOf(waits[`${name}_ms`])}`)) : []));
  render(byId("stages"), hasFigures ? table(["Waiting", "Typical", "Slowest 1%"], stageRows(waits))
    : note(waits.error ? `Not known: ${waits.error}.` : `No message has been read in the last ${waits.seconds} s.`));
  const lacks = waits.lacking?.length > 0 ? ` This lacks what was read on ${plural(waits.lacking.length, "machine")}.` : "";
  const clear = hasFigures && model.causes.length === 0 ? `Nothing keeps holding messages up for over ${count(waits.over_ms)} ms.` : "";
  drawList("causes", CAUSE_HEADINGS, model.causes, causeRow, clear + lacks);
}
