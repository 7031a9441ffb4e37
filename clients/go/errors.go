package tessera

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
)

// A call without a verdict fails with a [RejectedError], a [NotAppliedError] or an [UnknownError].
// None of them ever wraps another, so [errors.As] finds exactly one. These are among their causes.
var (
	// ErrStale means that a key has changed since it was read for a premise.
	ErrStale = errors.New("another transaction changed a key that was read")
	// ErrClosed means that the client has been closed.
	ErrClosed = errors.New("the client is closed")

	errStrange = errors.New("the node's answer is not known to this client; upgrade the client")
)

// RejectedError means that the request itself is at fault, so sending it again will not help.
// It applied nothing.
type RejectedError struct {
	Code    codes.Code
	Message string
}

func (e *RejectedError) Error() string { return e.Message }

// NotAppliedError means that nothing was applied, and nothing will be. It is safe to try again.
// A call under an id that the caller chose never says this, since an earlier call may have run.
type NotAppliedError struct {
	Cause error
}

func (e *NotAppliedError) Error() string { return fmt.Sprintf("nothing was applied: %v", e.Cause) }
func (e *NotAppliedError) Unwrap() error { return e.Cause }

// UnknownError means that the transaction may have been applied, or may yet be. Send it again
// with this id, or ask [Client.Outcome]. Sending it under a new id may pay twice.
type UnknownError struct {
	ID    RequestID
	Cause error
	// Lasting is set if asking again would end the same way, as when the id has expired or the
	// certificate does not allow it. A person must then look into it.
	Lasting bool
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("it is not known whether %v was applied: %v", e.ID, e.Cause)
}
func (e *UnknownError) Unwrap() error { return e.Cause }

func invalid(format string, values ...any) error {
	return &RejectedError{codes.InvalidArgument, fmt.Sprintf(format, values...)}
}

// A failure ends one sending. Its code is the node's own, or else Unknown or notSent.
type failure struct {
	code             codes.Code
	address, message string
}

// notSent is no code of gRPC. The request never left this process.
const notSent codes.Code = 1 << 16

func (f *failure) Error() string { return f.address + ": " + f.message }

// unknownStep ends the InvalidArgument of a node that does not know a guard or an operation.
const unknownStep = "is missing; set one"

// refusal reads what a node said of one request. One that is too old for it is passed over, as another cluster's is.
func refusal(code codes.Code, address, message string) *failure {
	if code == codes.InvalidArgument && strings.HasSuffix(message, unknownStep) {
		return &failure{codes.NotFound, address, fmt.Sprintf("its release is too old for this request (%s)", message)}
	}
	return &failure{code, address, message}
}

// isRejection reports that it is of no use to ask another node.
func (f *failure) isRejection() bool {
	return f.code == codes.InvalidArgument || f.code == codes.AlreadyExists ||
		f.code == codes.OutOfRange || f.code == codes.PermissionDenied || f.code == codes.Unauthenticated
}

// showsHealth reports that the node works, though it did not take this request.
func (f *failure) showsHealth() bool {
	return f.isRejection() || f.code == codes.ResourceExhausted || f.code == codes.FailedPrecondition
}

// isHarmless reports that this sending applied nothing and never will.
func (f *failure) isHarmless() bool {
	return f.showsHealth() || f.code == codes.Aborted || f.code == codes.NotFound || f.code == notSent
}
