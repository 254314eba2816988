// Polls the coordinator once a second, and draws what it says.

import { SPAN, depthChart, flowChart, lineChart } from "./charts.js";
import { byId, colour, figure, fill, html, lanes, percent, sum, whole } from "./dom.js";

/** @typedef {import("./status").Status} Status */
/** @typedef {import("./status").Region} Region */

const NAMES_SHOWN = 20;

/** @param {number | undefined} number @param {(number: number) => string} format */
const ifKnown = (number, format) => (number === undefined ? "?" : format(number));

/** @param {string} id @param {string} headline @param {string} detail */
function drawTile(id, headline, detail, tone = "") {
  fill(id, html("span", tone, headline), html("small", "", detail));
}

/** @param {Status} status */
function drawTiles(status) {
  const { answers, refusals, p99_ms } = status.traffic;
  const live = sum(status.regions.map((region) => region.live_hosts));
  const hosts = sum(status.regions.map((region) => region.hosts));
  const resting = sum(status.regions.flatMap((region) => region.classes.map((pool) => pool.resting_hosts)));
  const rest = resting > 0 ? `, ${whole(resting)} resting` : "";
  const refused = `${percent(refusals, answers + refusals).toFixed(2)}% of requests`;
  const atLeast = status.regions.some((region) => region.unknown_hosts > 0) ? "≥ " : "";
  const used = `${atLeast}${whole(percent(status.spend, status.budget))}%`;
  const spent = `${lanes(status.spend)} of ${lanes(status.budget)} lanes`;
  drawTile("answers", whole(answers), `p99 ${whole(p99_ms)} of ${status.deadline_ms} ms`);
  drawTile("refusals", whole(refusals), refused, refusals > 0 ? "bad" : "");
  drawTile("spend", used, `${spent}, price ${figure(status.price)}`);
  drawTile("hosts", whole(live), `of ${whole(hosts)}${rest}`, live < hosts ? "warn" : "");
}

/** @param {string} title @param {string[]} names */
function listed(title, names) {
  if (names.length === 0) return "";
  return `${title}: ${names.slice(0, NAMES_SHOWN).join(", ")}${names.length > NAMES_SHOWN ? " and more" : ""}. `;
}

/** @param {Status} status */
function drawNotices(status) {
  const floors = status.price_floors.map((it) => `${it.region || "*"}/${it.hardware || "*"} at ${it.price}`);
  const stranded = status.regions.filter((it) => it.stranded > 0).map((it) => `${lanes(it.stranded)} in ${it.name}`);
  const unknown = status.regions.filter((it) => it.unknown_hosts > 0);
  const warnings =
    listed("Hosts whose spend is unknown", unknown.map((it) => `${whole(it.unknown_hosts)} in ${it.name}`)) +
    listed("Lanes stranded with silent hosts", stranded) +
    listed(status.shadow ? "Shadow mode serves" : "Pinned to", status.pinned_depth ? [status.pinned_depth] : []) +
    listed("Drained", status.drained) +
    listed("Disabled", status.disabled) +
    listed("Price floors", floors);
  const cutOff = "This coordinator cannot reach the store. The fleet may have a newer version.";
  fill("notices");
  if (!status.reaches_store) byId("notices").append(html("li", "bad", cutOff));
  if (warnings) byId("notices").append(html("li", "warn", warnings));
}

/**
 * The latest spend, against the loosest budget that it may have been made under.
 * @param {Region[]} recent
 */
function budgetUsed(recent) {
  const { spend = NaN } = recent[recent.length - 1] || {};
  return (100 * spend) / Math.max(...recent.map((region) => region.budget));
}

/** @param {Status} status @param {Status[]} history */
function drawCharts(status, history) {
  const changes = history.map((now, at) => at > 0 && now.change.version !== history[at - 1].change.version);
  /** @param {number} samples @param {(recent: Region[]) => number} read */
  const byRegion = (samples, read) =>
    status.regions.map(({ name }, index) => {
      const own = history.map((sample) => sample.regions.filter((region) => region.name === name));
      const values = own.map((_, at) => read(own.slice(Math.max(0, at + 1 - samples), at + 1).flat()));
      return { name, colour: colour(index), values };
    });
  const prices = byRegion(1, ([{ cell_price = NaN } = {}]) => cell_price);
  const latency = [
    { name: "median", colour: "c5", values: history.map((sample) => sample.traffic.p50_ms) },
    { name: "99th percentile", colour: "c4", values: history.map((sample) => sample.traffic.p99_ms) },
  ];
  const width = byId("spend-chart").clientWidth;
  fill("spend-chart", ...lineChart(width, byRegion(3, budgetUsed), changes, 100));
  fill("price-chart", ...lineChart(width, prices, changes));
  fill("latency-chart", ...lineChart(width, latency, changes, status.deadline_ms));
  fill("flows", flowChart(byId("flows").clientWidth, status.regions));
  fill("depths", depthChart(byId("depths").clientWidth, status.depths));
}

/**
 * The cells that a region's row and a class's share.
 * @param {import("./status").Pool} pool @param {number} limit @param {number} planPrice @param {string} tint
 */
function poolCells(pool, limit, planPrice, tint) {
  const bar = html("div", "");
  bar.style.width = `${Math.min(100, percent(pool.spend || 0, limit))}%`;
  return [
    html("span", pool.live_hosts < pool.hosts ? "warn" : "", `${whole(pool.live_hosts)} / ${whole(pool.hosts)}`),
    html("div", `meter ${tint}`, bar),
    `${ifKnown(pool.spend, lanes)} / ${lanes(limit)}`,
    figure(planPrice),
    ifKnown(pool.cell_price, figure),
  ];
}

/** @param {string} kind @param {import("./dom").Child[]} cells */
const row = (kind, ...cells) => html("tr", kind, ...cells.map((cell) => html("td", "", cell)));

/** @param {Status} status */
function drawRegions(status) {
  const rows = status.regions.flatMap((region, index) => {
    const tint = colour(index);
    const name = html("span", `dot ${tint}`, region.name);
    const limit = region.limit.toLowerCase().replace(/_/g, " ");
    const classes = region.classes.map((pool) => {
      const cells = poolCells(pool, pool.allowance, pool.plan_price, tint);
      const rest = pool.resting_hosts > 0 ? `${whole(pool.resting_hosts)} resting` : "";
      return row("class", pool.name, ...cells, ifKnown(pool.backlog_ms, (ms) => `${whole(ms)} ms`), rest);
    });
    return [row("region", name, ...poolCells(region, region.budget, region.price, tint), "", limit), ...classes];
  });
  fill("regions", ...rows);
}

/** @param {string} name @param {string} text */
const term = (name, text, tone = "") => [html("dt", "", name), html("dd", tone, text)];

/** @param {Status} status */
function drawVersions(status) {
  const { change, regions } = status;
  const lacking = regions.filter((region) => !region.in_force).map((region) => region.name);
  const state = status.in_force ? "in force everywhere" : `stored, not yet in force in ${lacking.join(", ")}`;
  fill("source", `as ${status.coordinator} sees it`);
  fill("version", `Change ${change.version} is ${state}`);
  byId("version").className = `pill ${status.in_force ? "good" : "warn"}`;
  fill(
    "versions",
    ...term("Stored", `${status.version}, planned by ${status.planner || "nobody yet"}`),
    ...term("Last change", `${change.version}, by ${change.author}`),
    ...term("What", change.summary),
    ...(change.reason ? term("Why", change.reason) : []),
    ...regions.flatMap((it) => term(it.name, `${it.version_in_force} in force`, it.in_force ? "good" : "warn")),
  );
}

/** @param {import("./status").Holdout} holdout */
function liftTerms({ depth, quality, lift, margin, cost_ms, others_cost_ms }) {
  /** @param {number} gain */
  const signed = (gain) => (gain < 0 ? "" : "+") + (quality > 0 ? `${figure(percent(gain, quality))}%` : figure(gain));
  const tone = Math.abs(lift) < margin ? "" : lift > 0 ? "good" : "bad";
  return [
    ...term("Lift", `${signed(lift)} over ${depth} (95%: ${signed(lift - margin)} to ${signed(lift + margin)})`, tone),
    ...term("Cost", `${figure(others_cost_ms)} ms against the holdout's ${figure(cost_ms)}`),
  ];
}

/** @param {Status} status */
function drawLearning({ learning }) {
  if (!learning || learning.off) return fill("learning", ...term("Model", learning ? "learning is off" : "?"));
  const guessing = learning.blind_source === "GUESSED" && learning.blind_share > 0;
  const exploring = `${figure(100 * learning.explore_share)}% of requests explore`;
  fill(
    "learning",
    ...term("Model", `${Number(learning.model) || "none"}${learning.frozen ? ", frozen" : ""}`),
    ...term("Outcomes", `${whole(learning.outcome_rate)} a second; ${exploring}`),
    ...(learning.holdout ? liftTerms(learning.holdout) : []),
    ...(guessing ? term("Guessing", "no qualities, estimates or outcomes yet", "warn") : []),
    ...(learning.unknown_name ? term("Ignoring", `${learning.unknown_name} in callers' estimates`, "warn") : []),
  );
}

/** @param {Status} status */
function drawLaggards(status) {
  const lines = status.laggards.map((it) => `${it.name} is ${it.silent ? "silent" : `at version ${it.version}`}`);
  if (status.laggard_count > lines.length) lines.push(`and ${whole(status.laggard_count - lines.length)} more`);
  fill("laggards", ...lines.map((line) => html("li", "warn", line)));
  if (lines.length === 0) fill("laggards", html("li", "good", "None"));
}

/** @param {string} path */
async function get(path) {
  const patience = new AbortController();
  setTimeout(() => patience.abort(), 3000);
  const response = await fetch(path, { signal: patience.signal });
  if (!response.ok) throw new Error(response.statusText);
  return response.json();
}

/**
 * @param {Status[]} history
 * @param {number} polled when the history was last added to
 */
async function poll(history, polled) {
  const now = performance.now();
  try {
    /** @type {Status} */
    const status = await get("status.json");
    if (!Number(status.version)) throw new Error("it knows no version yet");
    // After a gap, such as in a hidden tab, only the coordinator has the seconds between.
    history = now - polled > 2500 ? await get("history.json") : [...history.slice(1 - SPAN), status];
    polled = now;
    for (const draw of [drawNotices, drawTiles, drawRegions, drawVersions, drawLearning, drawLaggards]) draw(status);
    drawCharts(status, history);
    document.body.className = "";
  } catch (error) {
    fill("notices", html("li", "bad", `No news from this coordinator (${error}). Any other serves the same page.`));
    document.body.className = "stale";
  }
  setTimeout(poll, 1000, history, polled);
}

poll([], -Infinity);
