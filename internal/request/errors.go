package request

import (
	"errors"
	"fmt"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
)

// Invalid is the cause of a call that is wrong, so that repeating it won't help.
func Invalid(format string, args ...any) error {
	return &clientcore.Error{Cause: clientcore.ErrInvalid, Detail: fmt.Sprintf(format, args...)}
}

// Refused is the error of a write that was never sent.
func Refused(cause error) error {
	return &clientcore.Error{Outcome: clientcore.ErrRefused, Cause: cause}
}

// Unsent is the error of a write that was never sent. If it is repeatable, by an idempotency key or
// because it is resent, another attempt may still take effect, unless the write itself is wrong.
func Unsent(repeatable bool, cause error) error {
	if !repeatable || errors.Is(cause, clientcore.ErrInvalid) || errors.Is(cause, place.ErrBad) {
		return Refused(cause)
	}
	return &clientcore.Error{Outcome: clientcore.ErrOutcomeUnknown, Cause: cause}
}
