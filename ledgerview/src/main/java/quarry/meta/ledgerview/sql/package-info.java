/**
 * Stores views in SQLite or PostgreSQL. The statements are written once, and a {@link
 * quarry.meta.ledgerview.sql.Dialect} holds the few differences.
 */
@NullMarked
package quarry.meta.ledgerview.sql;

import org.jspecify.annotations.NullMarked;
