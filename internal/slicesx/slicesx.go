// Package slicesx has the functions that the standard package slices lacks.
package slicesx

// Map returns the result of convert for each of elements. The result is never nil.
func Map[In, Out any](elements []In, convert func(In) Out) []Out {
	converted := make([]Out, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

// MapOrFail is Map for a conversion that can fail. It returns nil and the first error.
func MapOrFail[In, Out any](elements []In, convert func(In) (Out, error)) (_ []Out, err error) {
	converted := make([]Out, len(elements))
	for index, element := range elements {
		if converted[index], err = convert(element); err != nil {
			return nil, err
		}
	}
	return converted, nil
}
