package tessera;

/** It is final. With any but {@link #COMMITTED} nothing was applied, or will be under that id. */
public enum Verdict {
  /** The transaction was applied in full, and is durable. */
  COMMITTED,
  /** A guard did not hold. */
  GUARD_FAILED,
  /** An add met no integer or would overflow, or too much was read. */
  OPERATION_FAILED,
  /** {@link Client#outcome} was asked before the transaction ran. */
  CANCELLED
}
