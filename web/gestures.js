// Works the heat map by mouse, touch and keyboard.
import { byId, workerHash } from "./common.js";
import { canvas, cursorCell, isOnCursor, markAt, pan, place, pointAt, stepCursor, zoom } from "./matrix.js";
import { revealWorker } from "./worker.js";

const SLOP = { mouse: 3, touch: 10, pen: 10 }; // How far a press may move and still be a tap.
const ARROWS = { ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1] };
const ZOOMS = { "+": 0.5, "=": 0.5, "-": 2, 0: Infinity };

const pressed = new Map(); // Where each finger or button last was.
let tap = null; // Where the press began, while it may still be a tap.

const distance = (a, b) => Math.hypot(a.x - b.x, a.y - b.y);

function pick(worker) {
  if (!worker) return;
  if (location.hash === workerHash(worker)) revealWorker();
  else location.hash = workerHash(worker);
}

canvas.addEventListener("wheel", (event) => {
  event.preventDefault();
  zoom(Math.exp(Math.max(-200, Math.min(200, event.deltaY)) / 300), place(event));
}, { passive: false });

canvas.onpointerdown = (event) => {
  if (event.button !== 0) return;
  pressed.set(event.pointerId, place(event));
  tap = pressed.size === 1 ? place(event) : null;
  canvas.setPointerCapture(event.pointerId);
};

canvas.onpointermove = (event) => {
  const [before, now] = [pressed.get(event.pointerId), place(event)];
  if (event.pointerType === "mouse") pointAt(now);
  if (!before || (tap && distance(tap, now) <= SLOP[event.pointerType])) return;
  tap = null;
  const other = [...pressed].find(([id]) => id !== event.pointerId)?.[1];
  pressed.set(event.pointerId, now);
  if (other) zoom(Math.max(distance(before, other), 1) / Math.max(distance(now, other), 1), other);
  else pan(now.x - before.x, now.y - before.y);
};

// A finger cannot hover, so a tap only reads a cell, unless it is on the one being read.
canvas.onpointerup = (event) => {
  pressed.delete(event.pointerId);
  if (!tap) return;
  const isSecond = event.pointerType === "touch" && isOnCursor(tap);
  if (!isSecond) pointAt(tap);
  const picksCell = isSecond || event.pointerType !== "touch";
  pick(markAt(tap) ?? (picksCell && cursorCell()?.subject));
  tap = null;
};

canvas.onpointercancel = (event) => pressed.delete(event.pointerId);
canvas.onpointerleave = (event) => event.pointerType === "mouse" && pointAt(null);

// The readout is spoken only for the keyboard, and not at each move of the mouse.
canvas.onblur = () => byId("matrix-readout").removeAttribute("aria-live");
canvas.onkeydown = (event) => {
  if (event.ctrlKey || event.metaKey || event.altKey) return;
  byId("matrix-readout").setAttribute("aria-live", "polite");
  if (event.key in ARROWS) stepCursor(...ARROWS[event.key].map((step) => step * (event.shiftKey ? 10 : 1)));
  else if (event.key in ZOOMS) zoom(ZOOMS[event.key]);
  else if (event.key === "Enter") pick(cursorCell()?.[event.shiftKey ? "knower" : "subject"]);
  else return;
  event.preventDefault();
};

byId("zoom-in").onclick = () => zoom(0.5);
byId("zoom-out").onclick = () => zoom(2);
byId("zoom-all").onclick = () => zoom(Infinity);
