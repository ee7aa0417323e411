# Checks that end at the consumer

## Problem

On real processes, faults lost confirmed orders, reverted actuators and skipped commands, while every simulation passed. The
simulator stopped at the log. Three planted defects also passed it: two that skip signature checks, and one that drops an order
before a rotation. All figures below are simulated.

## Choices

| case | options | choice, and why |
|---|---|---|
| The consumer | a model of its rules, or `node/delivery` on the modelled disk | The real code. With a shared summary of the history, it takes 6% of the CPU time of `catch-up-mixed` at scale 0.1. |
| Its state writes | free, or two syncs each | Two syncs. This showed that live orders waited 42 to 62 s behind the backlog of a kept disk in `catch-up-mixed`, although they were in the log within 0.5 s. |
| When a superseded order arrives | ask the consumer when it skipped, or derive it | Derived: the later of its append and the first successor's publication. A one-shot command needs an observed skip and its receipt. |
| `stale` while a handout is being synced | judge at the request, or at the return | At the request. The simulated call cannot be interrupted, and the real one assesses again after its write. |
| `stale` across a crash | every verified header counts, or none | Every one that had 250 ms and six syncs to be saved. No program can verify and save atomically. |
| A command that is still missing at its deadline | `skipped` at once, or wait | Wait up to 5 minutes. Otherwise every late command would be a safety violation. |
| `skipped` with several wipes | count from the last wipe, or from that of each disk | Each disk, which is stricter. |
| The audit's verifier | count the product's calls of Ed25519, or verify again | Its own parser and the sshsig library. It also checks each stored envelope. |
| An order that its entry peer never stores | no holder, so nothing is due | The entry process counts as a holder. A test of republication had ended before the order was stored, and passed. |
| A confirmed order that no other peer has | nothing is due either | A new violation, `false_confirmation`. |

## What the checks found

| product | schedules | result |
|---|---|---|
| consumers without any recovery verdict from the core | regional, seeds 1 to 200 | 96 seeds fail: 1,003 `repeated` |
| the same | slow links, 1 to 36 | all fail: 2,143 `repeated` |
| first snapshot (0c71fa1) | regional, 201 to 1200 | 69 fail: 222 `skipped`, 2,029 missed |
| after four fixes (4e36d89) | regional, 2001 to 2800 | no violation, 1 missed |
| the same | slow links, 1 to 200 | 1 `skipped`, 281 missed |
| with one transfer scheduler (0eb91c5) | regional, 10001 to 11000 | all pass |
| the same | slow links, 228 seeds from 2001 | no violation; 64 seeds have 166 missed |
| the same | whole fleets, 3 seeds from 201 | no violation; 2 seeds have 2,359 missed |

The four causes: a wiped witness waited for its own address; a link to a witness closed before it was asked; two neighbors
with wrong clocks expired every command at a peer without witnesses; and a paused witness outvoted one that proved a command new.
In the remaining `skipped`, a listing request had waited 35 s in the socket of a paused witness, so the age in it was too small.

| planted defect | scenario and scale | result |
|---|---|---|
| no signature is checked | `forged-flood`, 0.1 | 2,824 `invalid`, 10,877 `relayed_forgery` |
| the last signature is not checked | `basin-flood`, 0.02 | 3 `invalid`, 8 `relayed_forgery`. `forged-flood` at 0.1 and `leaked-old-keys` at 0.03 pass, so a test gives the forgers a shorter path than the order. |
| one order is dropped | `basin-drill`, 0.02 | 139 missed, 1 `false_confirmation` |

The first of these had not ended after ten minutes, because a fleet that accepts forgeries spreads them all. A run now stops at 10,000.
