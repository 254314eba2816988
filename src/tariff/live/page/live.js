// Polls the coordinator once a second, and draws what it says.

import { GAP, SPAN, depthChart, flowChart, lineChart } from "./charts.js";
import { atLeast, byId, colour, figure, fill, html, ifKnown, lanes, meter, percent, row, sum, whole } from "./dom.js";
import { chosenDepths, drawProducts, ofProducts } from "./products.js";

/** @typedef {import("./status").Status} Status */
/** @typedef {import("./status").Region} Region */

const NAMES_SHOWN = 20;
const HEALTH_TONES = { SERVING: "good", IDLE: "", IMPAIRED: "warn", REFUSING: "bad", DOWN: "bad", UNHEARD: "bad" };

/** @param {Status} status */
const hidesTraffic = (status) => status.regions.some((region) => region.silent_gateways > 0);
/** @param {Status} status */
const hidesHosts = (status) => status.regions.some((region) => region.unknown_hosts > 0);
/** @param {number | undefined} count @param {boolean} partial */
const lanesAtLeast = (count, partial) => ifKnown(count, (known) => `${partial ? "≥ " : ""}${lanes(known)}`);

/**
 * The fleet's or a region's figures, in the unit that its budget counts.
 * @param {Status | Region} scope
 */
const account = ({ spend, budget, power }) =>
  power ? { spend: power.spend_kw, budget: power.budget_kw, unit: "kW" } : { spend, budget, unit: "lanes" };

/** @param {string} id @param {string} text @param {string} tone */
function drawPill(id, text, tone) {
  fill(id, text);
  byId(id).className = `pill ${tone}`;
}

/** @param {Status} status */
function drawHealth({ health, health_detail }) {
  drawPill("health", `${health[0]}${health.slice(1).toLowerCase()}: ${health_detail}`, HEALTH_TONES[health]);
}

/** @param {string} id @param {string} headline @param {string} detail */
function drawTile(id, headline, detail, tone = "") {
  fill(id, html("span", tone, headline), html("small", "", detail));
}

/** @param {Status} status */
function drawTraffic(status) {
  const { traffic, deadline_ms } = status;
  if (!traffic) return ["answers", "refusals"].forEach((id) => drawTile(id, "?", "no gateway reports", "warn"));
  const { answers, refusals, p99_ms } = traffic;
  const partial = hidesTraffic(status);
  const where = partial ? " at the gateways that report" : "";
  const all = answers + refusals;
  const refused = all > 0 ? `${percent(refusals, all).toFixed(2)}% of requests` : "no requests";
  const latency = `p99 ${ifKnown(p99_ms, whole)} of ${deadline_ms} ms`;
  drawTile("answers", atLeast(answers, partial), latency + where, status.health === "DOWN" ? "bad" : "");
  drawTile("refusals", atLeast(refusals, partial), refused + where, refusals > 0 ? "bad" : "");
}

/** @param {Status} status */
function drawTiles(status) {
  const live = sum(status.regions.map((region) => region.live_hosts));
  const hosts = sum(status.regions.map((region) => region.hosts));
  const resting = sum(status.regions.flatMap((region) => region.classes.map((pool) => pool.resting_hosts)));
  const partial = hidesHosts(status);
  const rest = resting > 0 ? `, ${atLeast(resting, partial)} resting` : "";
  const { budget, unit } = account(status);
  const spend = spendUnderBudget(account(status), status);
  const used = ifKnown(spend, (known) => `${partial ? "≥ " : ""}${whole(percent(known, budget))}%`);
  const spent = `${lanesAtLeast(spend, partial)} of ${lanes(budget)} ${unit}`;
  drawTile("spend", used, `${spent}, price ${figure(status.price)}`);
  const tone = live === 0 ? "bad" : live < hosts ? "warn" : "";
  drawTile("hosts", atLeast(live, partial), `of ${whole(hosts)}${rest}`, tone);
}

/** @param {string} title @param {string[]} names */
function listed(title, names) {
  if (names.length === 0) return "";
  return `${title}: ${names.slice(0, NAMES_SHOWN).join(", ")}${names.length > NAMES_SHOWN ? " and more" : ""}. `;
}

/** @param {import("./status").PowerCap} cap */
function describeCap(cap) {
  /** @param {string} word @param {string} seconds 0 for none */
  const when = (word, seconds) =>
    Number(seconds) ? ` ${word} ${new Date(1000 * Number(seconds)).toISOString().replace(".000", "")}` : "";
  const amount = cap.kw === undefined ? `${lanes(cap.lanes ?? 0)} lanes` : `${lanes(cap.kw)} kW`;
  return `${cap.name} (${amount} for ${cap.region || "the fleet"}${when("from", cap.start)}${when("until", cap.end)})`;
}

/** @param {[string, import("./status").Rollout]} entry a product and its staged change or trial */
function describeRollout([product, { step, share, region, trial_depth, summary, cause }]) {
  const users = `${figure(100 * share)}% of users${step === "REGION" ? `, and most in ${region}` : ""}`;
  const ended = `${step.toLowerCase().replace("_", " ")}${cause ? `, because ${cause}` : ""}`;
  const state = step === "USERS" || step === "REGION" ? users : ended;
  return `${trial_depth ? `a trial of ${trial_depth}` : summary} for ${product} (${state})`;
}

/** @param {Status} status */
function notices(status) {
  const floors = status.price_floors.map((it) => `${it.region || "*"}/${it.hardware || "*"} at ${it.price}`);
  const stranded = status.regions
    .filter((it) => it.stranded > 0)
    .map((it) => `${lanes(it.power?.stranded_kw ?? it.stranded)} in ${it.name}`);
  const unknown = status.regions.filter((it) => it.unknown_hosts > 0);
  const unheard = status.regions.filter((it) => it.silent_gateways > 0);
  const warnings =
    listed("Gateways whose traffic is unknown", unheard.map((it) => `${whole(it.silent_gateways)} in ${it.name}`)) +
    listed("Hosts whose spend is unknown", unknown.map((it) => `${whole(it.unknown_hosts)} in ${it.name}`)) +
    listed(`${status.power ? "Kilowatts" : "Lanes"} stranded with silent hosts`, stranded) +
    listed("Caps", status.power_caps.map(describeCap)) +
    listed("Staged", Object.entries(status.rollouts).map(describeRollout)) +
    listed("Pinned to", ofProducts(status, (it) => (it.pinned_depth && !it.shadow ? [it.pinned_depth] : []))) +
    listed("Shadow mode serves", ofProducts(status, (it) => (it.pinned_depth && it.shadow ? [it.pinned_depth] : []))) +
    listed("Ejected", status.ejected_hosts.map((it) => it.name)) +
    listed("Slow hosts", status.slow_hosts.map((it) => it.name)) +
    listed("Drained", status.drained) +
    listed("Disabled", ofProducts(status, (it) => it.disabled)) +
    listed("Price floors", floors);
  const obstacles = [
    status.reaches_store ? "" : "This coordinator cannot reach the store. The fleet may have a newer version.",
    status.store_behind ? `The store has lost versions, and ${status.store_awaits}.` : "",
    status.hears_too_few ? "This coordinator hears too few others for any plan or change." : "",
  ];
  const items = obstacles.filter(Boolean).map((text) => html("li", "bad", text));
  return warnings ? [...items, html("li", "warn", warnings)] : items;
}

/** @param {Status} status */
const drawNotices = (status) => fill("notices", ...notices(status));

/**
 * What was spent before a cut is no overspend, so it is left out, as `tariff status` leaves it out.
 * @param {{ spend?: number, budget: number }} scope @param {Status} status
 */
const spendUnderBudget = ({ spend, budget }, status) => (status.spend_predates_change && (spend ?? 0) > budget ? undefined : spend);

/** @param {Region} region @param {Status} status */
const budgetUsed = (region, status) => (100 * (spendUnderBudget(account(region), status) ?? NaN)) / account(region).budget;

/**
 * Says in each picture's caption what it leaves out, now or at any time that it spans.
 * @param {Status} status @param {Status[]} history
 */
function drawGaps(status, history) {
  /** @param {(sample: Status) => boolean} hides @param {string} what */
  const ever = (hides, what) => (hides(status) ? `without ${what}` : history.some(hides) ? `at times without ${what}` : "");
  for (const id of ["spend-gaps", "price-gaps"]) fill(id, ever(hidesHosts, "silent matchers"));
  fill("latency-gaps", ever(hidesTraffic, "silent gateways"));
  fill("flow-gaps", hidesTraffic(status) ? "without silent gateways" : "");
  fill("depth-gaps", status.regions.some((region) => region.silent_matchers > 0) ? "without silent matchers" : "");
}

/** @param {Status} status @param {Status[]} history */
function drawCharts(status, history) {
  drawGaps(status, history);
  const moments = history.map((sample, at) => ({
    age: status.sampled_s - sample.sampled_s,
    changed: at > 0 && sample.change.version !== history[at - 1].change.version,
  }));
  /** @param {(region: Region, sample: Status) => number} read */
  const byRegion = (read) =>
    status.regions.map(({ name }, index) => {
      const values = history.map((sample) => {
        const own = sample.regions.find((region) => region.name === name);
        return own ? read(own, sample) : NaN;
      });
      return { name, colour: colour(index), values };
    });
  const prices = byRegion(({ cell_price = NaN }) => cell_price);
  const latency = [
    { name: "median", colour: "c5", values: history.map((sample) => sample.traffic?.p50_ms ?? NaN) },
    { name: "99th percentile", colour: "c4", values: history.map((sample) => sample.traffic?.p99_ms ?? NaN) },
  ];
  const width = byId("spend-chart").clientWidth;
  fill("spend-chart", ...lineChart(width, byRegion(budgetUsed), moments, 100));
  fill("price-chart", ...lineChart(width, prices, moments));
  fill("latency-chart", ...lineChart(width, latency, moments, status.deadline_ms));
  fill("flows", flowChart(byId("flows").clientWidth, status.regions));
  fill("depths", depthChart(byId("depths").clientWidth, chosenDepths(status)));
}

/**
 * The cells that a region's row and a class's share.
 * @param {import("./status").Pool} pool @param {number | undefined} limit
 * @param {number} planPrice @param {string} tint
 */
function poolCells(pool, limit, planPrice, tint, unit = "") {
  const partial = pool.unknown_hosts > 0;
  const live = atLeast(pool.live_hosts, partial);
  return [
    html("span", pool.live_hosts < pool.hosts ? "warn" : "", `${live} / ${whole(pool.hosts)}`),
    meter(percent(pool.spend || 0, limit || 0), tint),
    `${lanesAtLeast(pool.spend, partial)} / ${lanesAtLeast(limit, partial && "allowance" in pool)}${unit}`,
    figure(planPrice),
    ifKnown(pool.cell_price, figure),
  ];
}

/** @param {Status} status */
function drawRegions(status) {
  const rows = status.regions.flatMap((region, index) => {
    const tint = colour(index);
    const name = html("span", `dot ${tint}`, region.name);
    const limit = region.limit.toLowerCase().replace(/_/g, " ");
    const classes = region.classes.map((pool) => {
      const cells = poolCells(pool, pool.allowance, pool.plan_price, tint);
      const rest = pool.resting_hosts > 0 ? `${atLeast(pool.resting_hosts, pool.unknown_hosts > 0)} resting` : "";
      return row("class", pool.name, ...cells, ifKnown(pool.backlog_ms, (ms) => `${whole(ms)} ms`), rest);
    });
    const { spend, budget } = account(region);
    const cells = poolCells({ ...region, spend }, budget, region.price, tint, region.power ? " kW" : "");
    return [row("region", name, ...cells, "", limit), ...classes];
  });
  fill("regions", ...rows);
}

/** @param {string} name @param {string} text */
const term = (name, text, tone = "") => [html("dt", "", name), html("dd", tone, text)];

/** @param {Region} region */
const isHeard = (region) => region.unknown_hosts === 0 && region.silent_gateways === 0;

/** @param {Region} region */
function versionTerm(region) {
  const heard = Math.max(Number(region.version_in_force), Number(region.version_last_heard));
  const text = region.unknown_hosts > 0 ? `${heard} when last heard` : `${region.version_in_force} in force`;
  return term(region.name, text, region.in_force && isHeard(region) ? "" : "warn");
}

/**
 * Where the last change may not be in force, as `tariff status` puts it.
 * @param {Status} status
 */
function describeGaps({ change, regions }) {
  /** @param {Region} region */
  const hadIt = (region) => region.unknown_hosts > 0 && Number(region.version_last_heard) >= Number(change.version);
  /** @param {string} words @param {boolean} had */
  const gap = (words, had) => {
    const names = regions.filter((it) => !it.in_force && hadIt(it) === had).map((it) => it.name);
    return names.length ? [`${words} ${names.join(", ")}`] : [];
  };
  return [...gap("not yet in force in", false), ...gap("not confirmed by every node in", true)].join(", and ");
}

/** @param {Status} status */
function drawVersions(status) {
  const { change, regions } = status;
  const state = status.in_force ? "in force everywhere" : `stored, ${describeGaps(status)}`;
  fill("source", `as ${status.coordinator} sees it`);
  const heard = regions.every(isHeard);
  // A version that is in force must not make a fleet look well.
  const settled = ["SERVING", "IDLE"].includes(status.health) ? "good" : "";
  const text = `Change ${change.version} is ${state}${heard ? "" : "; part of the fleet is not heard"}`;
  drawPill("version", text, status.in_force && heard ? settled : "warn");
  fill(
    "versions",
    ...term("Stored", `${status.version}, planned by ${status.planner || "nobody yet"}`),
    ...term("Last change", `${change.version}, by ${change.author}`),
    ...term("What", change.summary),
    ...(change.reason ? term("Why", change.reason) : []),
    ...regions.flatMap(versionTerm),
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
function drawLearning({ learning, product, products }) {
  fill("learning-of", product && products.length > 1 ? `of ${product}` : "");
  if (!product) return fill("learning", ...term("Models", "one for each product; see tariff status --product NAME"));
  if (!learning) return fill("learning", ...term("Model", "unknown until the planner reports it", "warn"));
  if (learning.off) return fill("learning", ...term("Model", "learning is off"));
  const guessing = learning.blind_source === "GUESSED" && learning.blind_share > 0;
  const exploring = `${figure(100 * learning.explore_share)}% of requests explore`;
  fill(
    "learning",
    ...term("Model", `${Number(learning.model) || "none"}${learning.frozen ? ", frozen" : ""}`),
    ...(Number(learning.missing_model) ? term("Missing", `the frozen model ${learning.missing_model}`, "bad") : []),
    ...term("Outcomes", `${whole(learning.outcome_rate)} a second; ${exploring}`),
    ...(learning.holdout ? liftTerms(learning.holdout) : []),
    ...(guessing ? term("Guessing", "no qualities, estimates or outcomes yet", "warn") : []),
    ...(learning.unknown_name ? term("Ignoring", `${learning.unknown_name} in callers' estimates`, "warn") : []),
  );
}

/** @param {import("./status").Laggard} laggard */
function trouble({ silent, ahead, version }) {
  return silent ? "is silent" : `is at version ${version}${ahead ? " that the store has lost" : ""}`;
}

/** @param {Status} status */
function drawLaggards(status) {
  const lines = status.laggards.map((it) => `${it.name} ${trouble(it)}`);
  if (status.laggard_count > lines.length) lines.push(`and ${whole(status.laggard_count - lines.length)} more`);
  fill("laggards", ...lines.map((line) => html("li", "warn", line)));
  if (lines.length === 0) fill("laggards", html("li", "good", "None"));
}

/** @param {string} path */
async function get(path) {
  const patience = new AbortController();
  setTimeout(() => patience.abort(), 3000);
  /** @param {string} words */
  const fail = (words) => Promise.reject(patience.signal.aborted ? "it does not answer" : words);
  const response = await fetch(path, { signal: patience.signal }).catch(() => fail("it cannot be reached"));
  if (!response.ok) return fail(`its address answers with error ${response.status}`);
  return response.json().catch(() => fail("its answer cannot be read"));
}

/** @type {(history: Status[]) => Status | undefined} */
const newest = (history) => history[history.length - 1];

/**
 * After a gap, such as in a hidden tab, only the coordinator has the seconds between. After its restart, only
 * the page has those before, and its clock may be another.
 * @param {Status[]} history @param {Status} status @param {number} elapsed seconds since the last sample
 * @returns {Promise<Status[]>}
 */
async function extend(history, status, elapsed) {
  const step = status.sampled_s - (newest(history)?.sampled_s ?? NaN);
  let earlier = history;
  if (!(step >= 0 && step <= GAP)) {
    /** @type {Status[]} */
    const its = await get("history.json");
    const own = history.map((it) => ({ ...it, sampled_s: it.sampled_s + step - elapsed }));
    earlier = [...own.filter((it) => it.sampled_s < (its[0] ?? status).sampled_s), ...its];
  }
  return [...earlier.filter((it) => it.sampled_s < status.sampled_s && status.sampled_s - it.sampled_s < SPAN), status];
}

/**
 * @param {unknown} error words for the reader, or else a fault of the page
 * @param {Status | undefined} last @param {number} age of `last`, in seconds
 */
function drawStale(error, last, age) {
  const figures = last ? ` These figures are ${whole(age)} s old.` : "";
  const worded = typeof error === "string";
  if (!worded) console.error(error);
  const text = worded
    ? `No news from this coordinator: ${error}.${figures} Any other serves the same page.`
    : `This page cannot show what the coordinator says. Reload it.${figures}`;
  fill("notices", html("li", "bad", text), ...(last && worded ? notices(last) : []));
  drawPill("health", "Unknown", "bad");
  drawPill("version", last ? `No news for ${whole(age)} s` : "", "bad");
  document.body.className = "stale";
}

/**
 * @param {Status[]} history
 * @param {number} heard when the history was last added to
 */
async function poll(history, heard) {
  const asked = performance.now();
  try {
    /** @type {Status} */
    const status = await get("status.json");
    if (!Number(status.version)) throw "it knows no version yet";
    if (status.sampled_s !== newest(history)?.sampled_s) {
      history = await extend(history, status, (asked - heard) / 1000);
      heard = asked;
    } else if (asked - heard > 1000 * GAP) {
      throw "it has stopped sampling";
    }
    const parts = [drawNotices, drawTraffic, drawTiles, drawRegions, drawVersions, drawLearning, drawLaggards];
    for (const draw of [drawHealth, drawProducts, ...parts]) draw(status);
    drawCharts(status, history);
    document.body.className = "";
  } catch (error) {
    drawStale(error, newest(history), (performance.now() - heard) / 1000);
  }
  setTimeout(poll, 1000, history, heard);
}

poll([], -Infinity);
