// The zoomable heat map. The server samples each viewport into a tile. While the next tile is on
// its way the last ones are stretched into place, so moving never waits for the network.
import { STATES, ask, byId, count, duration, oneAtATime, rankOf, render } from "./common.js";
import { shorten } from "./labels.js";
import { describeWorker, model, selectedWorker, stateOf } from "./model.js";
import { colourOf } from "./palette.js";

const SAMPLES = 200;
const MIN_SPAN = 8;
const MARGIN = 38; // For the axis labels and the strips of silent workers.
const STRIP = 6;
const REACH = 6; // How far beside a mark a click still picks it.
const LINE = 12; // Of a label.
const isCoarse = () => matchMedia("(pointer: coarse)").matches;
const HINT = "Each row is what one worker knows. " + (isCoarse()
  ? "Pinch to zoom, tap to read a cell, tap again to pick."
  : "Scroll or +/− zooms, a drag or the arrows move, a click or Enter picks.");

export const canvas = byId("matrix");
const style = getComputedStyle(document.documentElement);
const themeColour = (name) => style.getPropertyValue(`--${name}`);
const stateColours = new Map(Object.keys(STATES).map((state) => [state, themeColour(state)]));

const viewport = { row: 0, column: 0, span: 0 }; // In positions; fractions are allowed.
let total = 0;
let side = 0; // Of the cells' square, in CSS pixels.
let tile = null;
let overview = null; // The last tile of the whole fleet, which fills what a move uncovers.
let cursor = null; // The cell that the readout describes, in positions.
let pointedMark = null; // Or the worker whose mark it describes.
let drawPending = false;

const clamp = (value, least, most) => Math.max(least, Math.min(most, value));
const scale = () => side / viewport.span;

// Null unless the cursor is in view.
function cursorPlace() {
  if (!cursor) return null;
  const [x, y] = [(cursor.column - viewport.column) * scale(), (cursor.row - viewport.row) * scale()];
  return Math.min(x, y) >= 0 && Math.max(x, y) <= side ? { x, y } : null;
}

// The outline around the cursor's cell, large enough to see and to hit.
function cursorBox() {
  const size = Math.max(scale(), isCoarse() ? 16 : 8);
  const corner = (position, first) => (Math.floor(position) + 0.5 - first) * scale() - size / 2;
  return { x: corner(cursor.column, viewport.column), y: corner(cursor.row, viewport.row), size };
}

export function isOnCursor({ x, y }) {
  if (!cursor) return false;
  const box = cursorBox();
  return [x - box.x, y - box.y].every((offset) => offset >= 0 && offset < box.size);
}

function setViewport(row, column, span) {
  // With nowhere to move the map to, a swipe scrolls the page.
  canvas.classList.toggle("whole", span >= total);
  viewport.span = span;
  viewport.row = clamp(row, 0, total - span);
  viewport.column = clamp(column, 0, total - span);
}

function paint({ behind_ms: cells, history_ms, columns }) {
  const image = new ImageData(columns.length, cells.length);
  const silent = columns.map((id) => model.silent.has(id) || model.excused.has(id));
  image.data.fill(255);
  cells.forEach((line, y) => line.forEach((behind, x) =>
    image.data.set(colourOf(behind, history_ms, silent[x]), 4 * (y * columns.length + x))));
  return createImageBitmap(image);
}

export const refreshMatrix = oneAtATime(async () => {
  if (total !== model.workers.length) {
    const isZoomed = viewport.span < total;
    total = model.workers.length;
    overview = tile = null;
    setViewport(viewport.row, viewport.column, isZoomed ? Math.min(viewport.span, total) : total);
  }
  if (total === 0) {
    canvas.width = canvas.height = 1; // Which also clears it.
    byId("matrix-scale").textContent = "no workers";
    return render(byId("matrix-readout"));
  }
  const [row, column] = [Math.floor(viewport.row), Math.floor(viewport.column)];
  const covering = (first) => Math.min(Math.ceil(viewport.span) + 1, total - first);
  const area = { row, column, rows: covering(row), columns: covering(column) };
  const answer = await ask("matrix", { ...area, samples: SAMPLES });
  if (answer.rows.length === 0 || answer.columns.length === 0) return;
  tile = { area, answer, image: await paint(answer) };
  if (area.rows === total && area.columns === total) overview = tile;
  requestDraw();
});

function requestDraw() {
  if (!drawPending) requestAnimationFrame(draw);
  drawPending = true;
}

// The workers that are marked on the edges, the most urgent last.
const marked = () => [model.unheard, model.heldUp, model.backlogs, model.crashLoops, model.silent]
  .flatMap((flagged) => [...flagged.keys()]).map((id) => ({ id, rank: rankOf(stateOf(id)) })).sort((a, b) => b.rank - a.rank);

// Draws along the top edge; the caller turns the context for the left edge.
function drawAxis(context, first, title, flipped) {
  const last = Math.min(Math.ceil(first + viewport.span), total) - 1;
  const width = Math.max(scale(), 2);
  const mark = (id, colour) => {
    const start = (model.byId.get(id).position - first) * scale();
    const [from, to] = [clamp(start, 0, side), clamp(start + width, 0, side)];
    if (from === to) return;
    context.fillStyle = colour;
    context.fillRect(flipped ? side - to : from, -STRIP - 2, to - from, STRIP);
  };
  // Sampling may skip a single worker; its mark here is never skipped.
  for (const { id } of marked()) mark(id, stateColours.get(stateOf(id)));
  if (selectedWorker()) mark(selectedWorker().id, themeColour("text"));

  context.fillStyle = themeColour("muted");
  context.font = `11px ${style.fontFamily}`;
  const nameAt = (position) => model.workers[position]?.name ?? "";
  const labels = (names, width) => shorten(names, (text) => context.measureText(text).width <= width);
  if (viewport.span <= MIN_SPAN) {
    const inView = model.workers.slice(Math.floor(first), last + 1);
    // Names take turns on two lines, so each has the width of nearly two cells.
    const width = 1.7 * scale();
    const names = labels(inView.map(({ name }) => name), width);
    context.textAlign = "center";
    for (let position = Math.round(first); position + 0.5 < first + viewport.span; ++position) {
      const name = names[position - Math.floor(first)];
      const half = context.measureText(name).width / 2;
      const middle = (position + 0.5 - first) * scale();
      const [least, most] = flipped ? [half, side + STRIP - half] : [half - STRIP, side - half];
      context.fillText(name, clamp(flipped ? side - middle : middle, least, most),
        -STRIP - 8 - (position % 2) * LINE);
    }
    return;
  }
  const ends = labels([Math.floor(first), last].map(nameAt), side / 3.2);
  if (flipped) ends.reverse();
  [["left", ends[0]], ["center", title], ["right", ends[1]]].forEach(([align, text], index) => {
    context.textAlign = align;
    context.fillText(text, (index * side) / 2, -STRIP - 8);
  });
}

function drawCells(context) {
  const x = (column) => (column - viewport.column) * scale();
  const y = (row) => (row - viewport.row) * scale();
  context.save();
  context.beginPath();
  context.rect(0, 0, side, side);
  context.clip();
  context.imageSmoothingEnabled = false;
  for (const { area, image } of [overview, tile].filter(Boolean)) {
    context.drawImage(image, x(area.column), y(area.row), area.columns * scale(), area.rows * scale());
  }
  if (scale() >= 7) {
    context.fillStyle = "#0004";
    for (let line = 0; line <= viewport.span + 1; ++line) {
      context.fillRect(x(Math.floor(viewport.column) + line), 0, 1, side);
      context.fillRect(0, y(Math.floor(viewport.row) + line), side, 1);
    }
  }
  if (cursorPlace()) {
    const box = cursorBox();
    context.strokeStyle = themeColour("text");
    context.lineWidth = 2;
    context.strokeRect(box.x, box.y, box.size, box.size);
  }
  context.restore();
}

function draw() {
  drawPending = false;
  if (!tile) return;
  const pixels = Math.round((side + MARGIN) * devicePixelRatio);
  if (canvas.width !== pixels) canvas.width = canvas.height = pixels;
  const context = canvas.getContext("2d");
  context.resetTransform();
  context.clearRect(0, 0, pixels, pixels);
  context.scale(devicePixelRatio, devicePixelRatio);
  context.translate(MARGIN, MARGIN);
  drawCells(context);
  drawAxis(context, viewport.column, "about whom", false);
  context.translate(0, side);
  context.rotate(-Math.PI / 2);
  drawAxis(context, viewport.row, "who knows", true);

  const span = count(Math.round(viewport.span));
  const sampled = tile.answer.rows.length < tile.area.rows;
  byId("matrix-scale").textContent = `${span} × ${span}, ${sampled ? "sampled" : "every cell"}`;
  render(byId("matrix-readout"), new Text(describe(cursorCell())));
}

export function cursorCell() {
  if (!cursor || !tile) return null;
  const { area, answer } = tile;
  const index = (position, first, size, ids) => Math.floor(((position - first) / size) * ids.length);
  const y = index(cursor.row, area.row, area.rows, answer.rows);
  const x = index(cursor.column, area.column, area.columns, answer.columns);
  const [knower, subject] = [model.byId.get(answer.rows[y]), model.byId.get(answer.columns[x])];
  return knower && subject ? { knower, subject, behind: answer.behind_ms[y][x] } : null;
}

function describe(cell) {
  if (pointedMark) return describeWorker(pointedMark);
  if (!cell) return HINT;
  const [knower, subject] = [cell.knower.name, cell.subject.name];
  if (cell.behind === null) return `Nothing is known of what ${knower} knows of ${subject}.`;
  if (cell.behind === 0) return `${knower} has the newest known event of ${subject}.`;
  const over = cell.behind >= tile.answer.history_ms ? "over " : "";
  return `${knower} is behind on ${subject} by ${over}${duration(cell.behind)}, as far as is known here.`;
}

function move(row, column, span) {
  setViewport(row, column, span);
  requestDraw();
  refreshMatrix().catch(() => {}); // The next poll fails too, and raises the banner.
}

// The rest take places in CSS pixels from the cells' corner.
export const place = (event) => ({ x: event.offsetX - MARGIN, y: event.offsetY - MARGIN });

export const pan = (dx, dy) =>
  move(viewport.row - dy / scale(), viewport.column - dx / scale(), viewport.span);

// Keeps the cell at (x, y) in place: by default the cursor's, or else the middle one.
export function zoom(factor, { x, y } = cursorPlace() ?? { x: side / 2, y: side / 2 }) {
  const span = clamp(viewport.span * factor, Math.min(MIN_SPAN, total), total);
  const shift = (viewport.span - span) / side;
  move(viewport.row + y * shift, viewport.column + x * shift, span);
}

// The worker whose mark is at a place on either edge. Of marks that are too narrow to aim at, it is
// the most urgent nearby.
export function markAt({ x, y }) {
  if ((x < 0) === (y < 0)) return null;
  const position = y < 0 ? viewport.column + x / scale() : viewport.row + y / scale();
  const distance = ({ id }) => Math.abs(model.byId.get(id).position + 0.5 - position) * scale();
  const [best] = marked().filter((mark) => distance(mark) <= Math.max(REACH, scale() / 2))
    .sort((a, b) => a.rank - b.rank || distance(a) - distance(b));
  return best ? model.byId.get(best.id) : null;
}

export function pointAt(point) {
  pointedMark = point && markAt(point);
  cursor = point && point.x >= 0 && point.y >= 0
    ? { row: viewport.row + point.y / scale(), column: viewport.column + point.x / scale() } : null;
  requestDraw();
}

// Moves the cursor by drawn cells, and the viewport with it at an edge.
export function stepCursor(rows, columns) {
  const stride = Math.max(1, viewport.span / SAMPLES);
  const middle = (first) => first + viewport.span / 2;
  const from = cursorPlace() ? cursor : { row: middle(viewport.row), column: middle(viewport.column) };
  const step = (position, cells) => clamp(Math.floor(position + cells * stride), 0, total - 1) + 0.5;
  cursor = { row: step(from.row, rows), column: step(from.column, columns) };
  const follow = (first, position) => clamp(first, position + 0.5 - viewport.span, position - 0.5);
  move(follow(viewport.row, cursor.row), follow(viewport.column, cursor.column), viewport.span);
}

new ResizeObserver(() => {
  side = canvas.clientWidth - MARGIN;
  requestDraw();
}).observe(canvas);
