// A plot of the last few minutes, with a dashed line at each failure or failover.

import { brief, clear, clock, colour, font } from "./canvas.js";

const MARGIN = { left: 42, right: 6, top: 8, bottom: 20 };
const SHORTEST_MILLIS = 60_000;

/** `series` are pairs of a sample's field and a colour; the last is drawn on top, and shaded. */
export function drawPlot(canvas, view, series, { logarithmic = false } = {}) {
  const pen = clear(canvas);
  const samples = view.history;
  const [left, right] = [MARGIN.left, canvas.clientWidth - MARGIN.right];
  const [top, bottom] = [MARGIN.top, canvas.clientHeight - MARGIN.bottom];
  const span = Math.max(SHORTEST_MILLIS, view.at - (samples[0]?.at ?? view.at));
  const x = (at) => right - ((view.at - at) / span) * (right - left);

  const values = samples.flatMap((sample) => series.map(([field]) => sample[field] ?? 0));
  const ticks = (logarithmic ? powersOfTen : roundSteps)(values);
  const scale = logarithmic ? Math.log : Number;
  const [low, high] = [scale(ticks[0]), scale(ticks.at(-1))];
  const y = (value) => bottom - (Math.max(0, scale(value) - low) / (high - low)) * (bottom - top);

  pen.font = font(11);
  pen.textBaseline = "middle";
  pen.textAlign = "right";
  for (const tick of ticks) {
    pen.fillStyle = colour("line");
    pen.fillRect(left, Math.round(y(tick)), right - left, 1);
    pen.fillStyle = colour("faint");
    pen.fillText(brief(tick), left - 8, y(tick));
  }
  pen.textAlign = "center";
  const step = 15_000 * Math.ceil(span / 15_000 / Math.max(1, (right - left) / 110));
  for (let at = Math.ceil((view.at - span) / step) * step; x(at) < right - 20; at += step) {
    pen.fillText(clock(at), x(at), bottom + 13);
  }

  pen.setLineDash([3, 3]);
  for (const event of view.events) {
    if (["down", "failover"].includes(event.kind) && x(event.at) >= left) {
      pen.strokeStyle = colour("faint");
      pen.stroke(new Path2D(`M${x(event.at)} ${top}V${bottom}`));
    }
  }
  pen.setLineDash([]);

  pen.lineWidth = 1.75;
  pen.lineJoin = "round";
  series.forEach(([field, tone], index) => {
    const known = samples.filter((sample) => sample[field] !== null);
    if (!known.length) return;
    // A sample with no value leaves a gap.
    const line = samples
      .map((sample, at) => sample[field] === null ? "" : `${at && samples[at - 1][field] !== null ? "L" : "M"}${x(sample.at)} ${y(sample[field])}`)
      .join("");
    if (index === series.length - 1 && known.length === samples.length) {
      pen.fillStyle = pen.createLinearGradient(0, top, 0, bottom);
      pen.fillStyle.addColorStop(0, `${colour(tone)}44`);
      pen.fillStyle.addColorStop(1, `${colour(tone)}05`);
      pen.fill(new Path2D(`${line}V${bottom}H${x(known[0].at)}Z`));
    }
    pen.strokeStyle = colour(tone);
    pen.stroke(new Path2D(line));
  });
}

function roundSteps(values) {
  const highest = Math.max(4, ...values);
  const unit = 10 ** Math.floor(Math.log10(highest / 4));
  const step = unit * [1, 2, 5, 10].find((multiple) => multiple * unit * 4 >= highest);
  return Array.from({ length: Math.ceil(highest / step) + 1 }, (_, index) => index * step);
}

function powersOfTen(values) {
  const powers = values.filter((value) => value > 0).map(Math.log10);
  const [low, high] = [Math.floor(Math.min(0, ...powers)), Math.ceil(Math.max(1, ...powers))];
  return Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index));
}
