// The page's three kinds of picture. Each is drawn for a width in pixels.

import { atLeast, colour, figure, html, ifKnown, meter, percent, row, sum, svg, whole } from "./dom.js";

/** Seconds that a line chart spans. */
export const SPAN = 120;
/** Samples that are more seconds apart than this have lost some between them. */
export const GAP = 2.5;
/** Pixels to allow for a letter of a label, and for a line. */
const [LETTER, LINE] = [7.5, 13];

/** @typedef {{name: string, colour: string, values: number[]}} Series */
/** @typedef {{age: number, changed: boolean}} Moment Its age is in seconds. */

/** @param {number} x @param {number} y @param {string} anchor @param {string} text */
function label(x, y, anchor, text, className = "") {
  return svg("text", { x, y, "text-anchor": anchor, class: className }, text);
}

/**
 * A round step that reaches `top` in at most five.
 * @param {number} top
 */
function tickStep(top) {
  const power = 10 ** Math.floor(Math.log10(top / 5));
  return power * ([1, 2, 2.5, 5].find((factor) => factor * power * 5 >= top) || 10);
}

/**
 * Lines of one value a moment, newest last, with a dashed `limit` and a mark at each change of policy.
 * A NaN is unknown, and leaves a gap, as does a time without samples.
 * @param {number} width @param {Series[]} series @param {Moment[]} moments @param {number} limit 0 for none
 */
export function lineChart(width, series, moments, limit = 0) {
  const [left, height] = [40, 150];
  const highest = Math.max(limit, ...series.flatMap((line) => line.values).filter(Number.isFinite)) || 1;
  const step = tickStep(highest);
  const top = highest * 1.08;
  const span = Math.max(Math.ceil(moments[0].age), SPAN / 4);
  const x = (/** @type {number} */ at) => width - (moments[at].age * (width - left)) / span;
  const y = (/** @type {number} */ value) => height * (1 - value / top);
  const across = (/** @type {number} */ value, /** @type {string} */ className) =>
    svg("line", { x1: left, x2: width, y1: y(value), y2: y(value), class: className });

  const picture = svg("svg", { height: height + 18, role: "img" });
  for (let value = 0; value <= top; value += step) {
    picture.append(across(value, "grid"), label(left - 6, y(value) + 4, "end", figure(value)));
  }
  if (limit > 0) picture.append(across(limit, "limit"));
  moments.forEach(({ changed }, at) => {
    if (!changed) return;
    picture.append(svg("line", { x1: x(at), x2: x(at), y1: 0, y2: height, class: "change" }));
  });
  for (const line of series) {
    const known = line.values.map(Number.isFinite);
    const joins = (/** @type {number} */ at) => known[at - 1] && moments[at - 1].age - moments[at].age <= GAP;
    const d = line.values.map((value, at) => (known[at] ? `${joins(at) ? "L" : "M"}${x(at)},${y(value)}` : ""));
    picture.append(svg("path", { d: d.join(""), class: `series ${line.colour}` }));
  }
  picture.append(label(left, height + 15, "start", `${span} s ago`), label(width, height + 15, "end", "now"));
  const legend = series.map((line) => html("span", `dot ${line.colour}`, line.name));
  if (moments.some((moment) => moment.changed)) legend.push(html("small", "", "┊ change"));
  return [picture, html("div", "legend", ...legend)];
}

/** @param {number} x0 @param {number} y0 @param {number} x1 @param {number} y1 @param {number} thickness */
function ribbon(x0, y0, x1, y1, thickness) {
  const middle = (x0 + x1) / 2;
  const [low0, low1] = [y0 + thickness, y1 + thickness];
  const there = `C${middle},${y0} ${middle},${y1} ${x1},${y1}`;
  return `M${x0},${y0} ${there} V${low1} C${middle},${low1} ${middle},${low0} ${x0},${low0} Z`;
}

/** @param {import("./status").Region} region */
const hidesTraffic = (region) => !region.traffic || region.silent_gateways > 0;

/**
 * From the region where requests enter, on the left, to the one that they are sent to.
 * @param {number} width @param {import("./status").Region[]} regions
 */
export function flowChart(width, regions) {
  const longest = Math.max(1, ...regions.map((region) => region.name.length));
  const letters = Math.max(10, Math.min(longest, Math.floor(width / 3 / LETTER)));
  const more = LINE * (Math.ceil(longest / letters) - 1);
  // A region without traffic has no height, so the gaps and the ends leave room for its name's lines and its figure.
  const [margin, bar, gap, head, foot] = [LETTER * letters + 6, 6, 30 + more, 30 + more, 16];
  const rates = regions.map((from) => regions.map((to) => from.flows[to.name] || 0));
  const entering = rates.map(sum);
  const served = regions.map((_, to) => sum(rates.map((row) => row[to])));
  const ink = Math.max(60, 190 - gap * (regions.length - 1));
  const scale = ink / (sum(entering) || 1);
  const picture = svg("svg", { height: head + ink + gap * (regions.length - 1) + foot, role: "img" });
  picture.append(label(margin + bar, 12, "end", "enter at"), label(width - margin - bar, 12, "start", "sent to"));

  /**
   * Draws one side's bars, and returns their tops.
   * @param {number[]} totals @param {boolean} left
   */
  const side = (totals, left) =>
    totals.map((total, index) => {
      const y = head + scale * sum(totals.slice(0, index)) + gap * index;
      const x = left ? margin : width - margin - bar;
      const [text, anchor] = left ? [x - 6, "end"] : [x + bar + 6, "start"];
      const middle = y + (scale * total) / 2;
      const lines = regions[index].name.match(new RegExp(`.{1,${letters}}`, "g")) ?? [];
      picture.append(
        svg("rect", { x, y, width: bar, height: Math.max(1, scale * total), class: `solid ${colour(index)}` }),
        ...lines.map((line, at) => label(text, middle - 2 - LINE * (lines.length - 1 - at), anchor, line, "name")),
        label(text, middle + 11, anchor, atLeast(total, (left ? [regions[index]] : regions).some(hidesTraffic))),
      );
      return y;
    });
  const [starts, ends] = [side(entering, true), side(served, false)];
  rates.forEach((row, from) =>
    row.forEach((rate, to) => {
      if (rate <= 0) return;
      const d = ribbon(margin + bar, starts[from], width - margin - bar, ends[to], scale * rate);
      const title = svg("title", {}, `${regions[from].name} to ${regions[to].name}: ${whole(rate)} a second`);
      picture.append(svg("path", { d, class: `ribbon ${colour(from)} ${from === to ? "" : "abroad"}` }, title));
      starts[from] += scale * rate;
      ends[to] += scale * rate;
    }),
  );
  return picture;
}

/**
 * A row for each depth in use, for when columns leave no room for names.
 * @param {import("./status").Status["depths"]} depths @param {number} all @param {number} most
 */
function depthRows(depths, all, most) {
  const used = depths.filter(({ answers = 0 }) => percent(answers, all) >= 0.5);
  const rows = used.map(({ name, answers = 0 }) =>
    row("", name, meter(percent(answers, most), "c0"), percent(answers, all).toFixed(0)),
  );
  return html("table", "", ...rows);
}

/** @param {number} width @param {import("./status").Status["depths"]} depths */
export function depthChart(width, depths) {
  const [left, head, height] = [24, 16, 132];
  const all = sum(depths.map(({ answers = 0 }) => answers));
  const most = Math.max(...depths.map(({ answers = 0 }) => answers)) || 1;
  const pitch = Math.min(90, (width - left) / depths.length);
  if (pitch < 20 || width < 500) return depthRows(depths, all, most);
  const picture = svg("svg", { height: height + 84, role: "img" });
  picture.append(svg("line", { x1: left, x2: width, y1: height, y2: height, class: "grid" }));
  depths.forEach((depth, index) => {
    const middle = left + pitch * (index + 0.5);
    const tall = ((height - head) * (depth.answers ?? 0)) / most;
    const share = percent(depth.answers ?? 0, all);
    const name = label(0, 0, "end", depth.name, share >= 5 ? "name" : "");
    name.setAttribute("transform", `translate(${middle + 3},${height + 12}) rotate(-40)`);
    const shape = { x: middle - pitch * 0.36, y: height - tall, width: pitch * 0.72, height: tall, rx: 2 };
    const title = svg("title", {}, `${depth.name}: ${ifKnown(depth.answers, whole)} a second`);
    picture.append(svg("rect", { ...shape, class: "solid c0" }, title));
    picture.append(name);
    if (share >= 0.5) picture.append(label(middle, height - tall - 4, "middle", share.toFixed(0)));
  });
  return picture;
}
