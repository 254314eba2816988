// The JSON form of proto/tariff/wire/status.proto. Its 64-bit integers are strings, and figures that are
// unknown are absent.

export interface Traffic {
  answers: number;
  refusals: number;
  unassigned_refusals: number;
  p50_ms?: number;
  p99_ms?: number;
}

export interface Pool {
  name: string;
  hosts: number;
  live_hosts: number;
  unknown_hosts: number;
  spend?: number;
  cell_price?: number;
}

export interface HardwareClass extends Pool {
  resting_hosts: number;
  allowance?: number;
  plan_price: number;
  backlog_ms?: number;
}

export interface Power {
  spend_kw?: number;
  budget_kw: number;
  stranded_kw: number;
}

export interface Region extends Pool {
  version_in_force: string;
  version_last_heard: string;
  in_force: boolean;
  budget: number;
  price: number;
  limit: string;
  stranded: number;
  power?: Power;
  silent_gateways: number;
  silent_matchers: number;
  classes: HardwareClass[];
  traffic?: Traffic;
  flows: Record<string, number>;
}

export interface Holdout {
  depth: string;
  quality: number;
  lift: number;
  margin: number;
  cost_ms: number;
  others_cost_ms: number;
}

export interface Learning {
  off: boolean;
  frozen: boolean;
  model: string;
  outcome_rate: number;
  explore_share: number;
  blind_share: number;
  blind_source: string;
  unknown_name: string;
  missing_model: string;
  holdout?: Holdout;
}

export interface Laggard {
  name: string;
  silent: boolean;
  ahead: boolean;
  version: string;
}

export interface Product {
  name: string;
  deadline_ms: number;
  traffic?: Traffic;
  worth?: number;
  spend?: number;
  live_hosts: number;
  unserved: boolean;
  depths: Status["depths"];
  pinned_depth: string;
  shadow: boolean;
  disabled: string[];
}

export interface Rollout {
  step: "USERS" | "REGION" | "PROMOTED" | "ROLLED_BACK" | "ABORTED";
  share: number;
  region: string;
  trial_depth: string;
  summary: string;
  cause: string;
}

export interface PowerCap {
  name: string;
  region: string;
  lanes?: number;
  kw?: number;
  start: string;
  end: string;
}

export interface Status {
  health: "UNHEARD" | "SERVING" | "IDLE" | "IMPAIRED" | "REFUSING" | "DOWN";
  health_detail: string;
  coordinator: string;
  reaches_store: boolean;
  store_behind: boolean;
  store_awaits: string;
  hears_too_few: boolean;
  sampled_s: number;
  spend_predates_change: boolean;
  planner: string;
  version: string;
  change: { version: string; author: string; summary: string; reason: string };
  in_force: boolean;
  deadline_ms: number;
  spend?: number;
  budget: number;
  power?: Power;
  price: number;
  traffic?: Traffic;
  regions: Region[];
  product: string;
  products: Product[];
  wanted_models: { product: string; scorers: string[]; region: string; hardware: string }[];
  depths: { name: string; answers?: number }[];
  laggards: Laggard[];
  laggard_count: number;
  pinned_depth: string;
  shadow: boolean;
  learning?: Learning;
  drained: string[];
  disabled: string[];
  rollouts: Record<string, Rollout>;
  power_caps: PowerCap[];
  ejected_hosts: { name: string }[];
  slow_hosts: { name: string }[];
  price_floors: { region: string; hardware: string; price: number }[];
}
