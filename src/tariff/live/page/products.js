// The table of products, which a fleet with only one does without. The address's fragment names the chosen one.

import { atLeast, byId, figure, fill, html, ifKnown, lanes, row, whole } from "./dom.js";

/** @typedef {import("./status").Status} Status */
/** @typedef {import("./status").Product} Product */

/** @param {Status} status @returns {Product | undefined} */
function chosen({ products, product }) {
  /** @param {string} name */
  const named = (name) => products.find((it) => it.name === name);
  return named(location.hash.slice(1)) ?? named(product) ?? products[0];
}

/** @param {Status} status */
export function chosenDepths(status) {
  const product = chosen(status);
  return !product || product.name === status.product ? status.depths : product.depths;
}

/**
 * The names that `read` finds in all products, each with its product's if there are several.
 * @param {Status} status @param {(product: Product) => string[]} read
 */
export const ofProducts = ({ products }, read) =>
  products.flatMap((it) => read(it).map((name) => (products.length > 1 ? `${name} for ${it.name}` : name)));

/** @param {Status} status @param {Product} product */
function notes(status, { name, pinned_depth, shadow, disabled }) {
  const wanted = status.wanted_models.filter((it) => it.product === name);
  return [
    ...(pinned_depth ? [`${shadow ? "shadow mode serves" : "pinned to"} ${pinned_depth}`] : []),
    ...disabled.map((scorer) => `${scorer} is disabled`),
    ...wanted.slice(0, 1).map((it) => `wants ${it.scorers.join(" and ")} on more of ${it.region}/${it.hardware}`),
  ].join("; ");
}

/** @param {Status} status @param {Product} product */
function productRow(status, product) {
  const { traffic } = product;
  const partial = (status.traffic?.unassigned_refusals ?? 0) > 0;
  const name = html("a", "", product.name);
  name.setAttribute("href", `#${product.name}`);
  return row(
    "",
    name,
    product.unserved ? html("span", "bad", "none") : whole(product.live_hosts),
    ifKnown(traffic?.answers, whole),
    html("span", traffic?.refusals ? "bad" : "", ifKnown(traffic?.refusals, (count) => atLeast(count, partial))),
    `${ifKnown(traffic?.p99_ms, whole)} / ${product.deadline_ms} ms`,
    ifKnown(product.worth, figure),
    ifKnown(product.spend, lanes),
    notes(status, product),
  );
}

/** @param {Status} status */
export function drawProducts(status) {
  const several = status.products.length > 1;
  byId("products-section").hidden = !several;
  fill("depths-of", several ? `of ${chosen(status)?.name}` : "");
  fill("products", ...status.products.map((product) => productRow(status, product)));
}
