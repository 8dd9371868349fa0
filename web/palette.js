// The heat map's colours. Lightness rises with lag, so the scale does not rest on hue.
import { byId, element } from "./common.js";

const STOPS = [
  { ms: 0, label: "0", rgb: [16, 58, 68] },
  { ms: 1000, label: "1 s", rgb: [30, 128, 122] },
  { ms: 5000, label: "5 s", rgb: [226, 124, 62] },
  { ms: 30_000, label: "30 s", rgb: [255, 208, 112] },
];
const NOTHING_KNOWN = [9, 12, 18];
const BEFORE_RECORD = [120, 126, 138];
const LAST_OF_SILENT = [112, 88, 178];

const css = (rgb) => `rgb(${rgb.join(" ")})`;

// Nobody can be behind on a worker that has gone silent, so its column would look healthy.
export function colourOf(behindMs, historyMs, subjectIsSilent) {
  if (behindMs === null) return NOTHING_KNOWN;
  if (behindMs > 0 && behindMs >= historyMs && historyMs < STOPS.at(-1).ms) return BEFORE_RECORD;
  if (subjectIsSilent && behindMs === 0) return LAST_OF_SILENT;
  const above = STOPS.findIndex(({ ms }) => ms > behindMs);
  if (above < 0) return STOPS.at(-1).rgb;
  const [low, high] = [STOPS[above - 1], STOPS[above]];
  const share = (behindMs - low.ms) / (high.ms - low.ms);
  return low.rgb.map((value, channel) => value + share * (high.rgb[channel] - value));
}

function key(label, rgb) {
  const node = element("span", { className: "badge" }, label);
  node.style.setProperty("--colour", css(rgb));
  return node;
}

const ramp = element("span", { className: "ramp" },
  ...STOPS.map(({ label }) => element("span", {}, label)));
ramp.style.setProperty("--stops", STOPS.map(({ rgb }) => css(rgb)).join());
byId("matrix-legend").append("behind by", ramp, key("has a silent worker's last", LAST_OF_SILENT),
  key("behind, for a time unknown", BEFORE_RECORD), key("nothing known", NOTHING_KNOWN));
