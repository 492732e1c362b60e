/**
 * Measures how well each voter serves, and decides when another should lead. All of it affects
 * timing only: a wrong figure can cost a handover or a slow copy, and never an answer.
 */
@NullMarked
package quarry.meta.consensus.latency;

import org.jspecify.annotations.NullMarked;
