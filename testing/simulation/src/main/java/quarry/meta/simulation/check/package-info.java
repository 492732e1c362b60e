/**
 * One checker for each promise. They see true time and every node, compare what they are shown with
 * the {@link quarry.meta.simulation.check.History}, and throw at the first difference.
 */
@NullMarked
package quarry.meta.simulation.check;

import org.jspecify.annotations.NullMarked;
