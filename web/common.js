// What the page's parts share: elements, words and requests.

export const byId = (id) => document.getElementById(id);

// Strings among the children become text nodes, so a name can never turn into markup.
export function element(tag, properties = {}, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

// Changes only the nodes that differ, so that a refresh keeps selected text and a click under way.
function patch(parent, wanted) {
  const shell = (node) => node.cloneNode(false);
  wanted.forEach((node, index) => {
    const present = parent.childNodes[index];
    if (!present) parent.append(node);
    else if (shell(present).isEqualNode(shell(node))) patch(present, [...node.childNodes]);
    else present.replaceWith(node);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

// A link whose row has moved is a new node, so focus is handed on: to the nearest link to the same
// place, or else to `parent`.
export function render(parent, ...wanted) {
  const focused = parent.contains(document.activeElement) ? document.activeElement : null;
  const twins = () => [...parent.querySelectorAll("a")].filter(({ href }) => href === focused.href);
  const rank = focused && twins().indexOf(focused);
  patch(parent, wanted);
  if (!focused || focused.isConnected) return;
  if (!parent.hasAttribute("tabindex")) parent.tabIndex = -1;
  (twins()[rank] ?? twins().at(-1) ?? parent).focus({ preventScroll: true });
}

export const note = (text) => element("p", { className: "note" }, ...withCode(text));

// The library's sentences have commands in backticks.
const withCode = (text) => text.split("`").map((part, index) => (index % 2 ? element("code", {}, part) : part));

export function table(headings, rows) {
  const line = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  return element("table", {},
    element("thead", {}, line("th", headings)),
    element("tbody", {}, ...rows.map((cells) => line("td", cells))));
}

// The selected worker is the address's fragment, so it can be linked to.
export const workerHash = (worker) => `#${new URLSearchParams({ worker: worker.name })}`;
export const selectedName = () => new URLSearchParams(location.hash.slice(1)).get("worker");
export const workerLink = (worker) => element("a", { href: workerHash(worker) }, worker.name);

// So is the selected machine.
export const selectedMachineName = () => new URLSearchParams(location.hash.slice(1)).get("machine");
export const machineHash = (name) => `#${new URLSearchParams({ machine: name })}`;
export const machineLink = (name) => element("a", { href: machineHash(name) }, name);

// The API gives incarnations as strings of any length, since they do not fit a number.
export const isEarlier = (stamp, { incarnation }) => BigInt(stamp.incarnation) < BigInt(incarnation ?? 0);

// A worker's machine is where it belongs now, which need not be where it ended.
export const sinceMoved = ({ moved_since: hasMoved }) => (hasMoved ? " (moved there since)" : "");

// A name and its machine's in one cell, so that long ones wrap as wholes.
export const located = (who, machine) =>
  element("span", {}, who, " ", element("small", { className: "home" }, machine));

// The API's causes, and the kinds of trouble that a live worker can have.
export const STATES = {
  none: { label: "alive", meaning: "It shows life." },
  unheard: { label: "state unheard", meaning: "It shows life, but nobody hears from it." },
  backlog: { label: "backlog", meaning: "It shows life, but its messages wait." },
  held_up: { label: "held up", meaning: "It shows life, but its messages or saves are stuck or slow." },
  crash_loop: { label: "crash loop", meaning: "It shows life now, but keeps crashing." },
  stalled: { label: "stalled", meaning: "Its process exists, but is not calling the library." },
  crashed: { label: "crashed", meaning: "It ended without closing." },
  machine_unheard: { label: "machine unheard", meaning: "Its agent is not heard, so it may well still run." },
  closed: { label: "closed", meaning: "It closed, or was moved while it was open." },
  excused: { label: "optional, not running", meaning: "It has closed or not started, and need not run." },
  not_restarted: { label: "not restarted", meaning: "It ran before its machine booted, and has not opened since." },
  never_started: { label: "never started", meaning: "It has not opened since its machine booted." },
  joining: { label: "joining", meaning: "It has just been added or moved, and has yet to open." },
  unknown: { label: "not known", meaning: "This machine's view cannot be trusted now." },
};

// Where not all troubles fit, the earlier of these show. Those that can come by the thousand with
// nothing new amiss are last.
export const URGENCY = ["crashed", "stalled", "crash_loop", "machine_unheard", "not_restarted", "backlog", "held_up",
  "closed", "unheard", "never_started"];

// Lower is more urgent.
export const rankOf = (state) => (URGENCY.includes(state) ? URGENCY.indexOf(state) : URGENCY.length);

export const badge = (state) => element("span", { className: `badge ${state}` }, STATES[state].label);

const numbers = new Intl.NumberFormat("en-US");
export const count = (value) => numbers.format(value);

export const plural = (value, one, many = `${one}s`) => `${count(value)} ${value === 1 ? one : many}`;

// The API gives null for an age that is not known. It rounds up, so that no age looks short.
export function duration(ms) {
  if (ms === null) return "unknown";
  if (ms < 1000) return `${ms} ms`;
  if (ms < 10_000) return `${(Math.ceil(ms / 100) / 10).toFixed(1)} s`;
  if (ms < 120_000) return `${Math.ceil(ms / 1000)} s`;
  if (ms < 600_000) return `${(Math.ceil(ms / 6000) / 10).toFixed(1)} min`;
  if (ms < 7_200_000) return `${Math.ceil(ms / 60_000)} min`;
  return `${(Math.ceil(ms / 360_000) / 10).toFixed(1)} h`;
}

// On the viewer's clock, with the date unless that is today.
export function clockTime(ms) {
  const time = new Date(ms);
  const date = time.toDateString() === new Date().toDateString() ? {} : { dateStyle: "short" };
  return time.toLocaleString("sv-SE", { ...date, timeStyle: "medium" }); // ISO 8601's order.
}

export async function ask(path, parameters = {}) {
  const url = `api/${path}?${new URLSearchParams(parameters)}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(3000) });
  if (!response.ok) throw new Error(`${path} gave status ${response.status}`, { cause: response.status });
  return response.json();
}

// Wraps `load` so that only one runs at a time; calls meanwhile become one more run afterwards.
// Answers then arrive in order, and a fast drag cannot flood the server.
export function oneAtATime(load) {
  let running = null;
  let wanted = false;
  async function run() {
    try {
      while (wanted) {
        wanted = false;
        await load();
      }
    } finally {
      running = null;
    }
  }
  return () => {
    wanted = true;
    return (running ??= run());
  };
}
