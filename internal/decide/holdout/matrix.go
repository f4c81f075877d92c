package holdout

import "math"

// matrix is a symmetric one, as its lower triangle.
type matrix []float64

func newMatrix(rows int, entry func(i, j int) float64) matrix {
	m := make(matrix, 0, triangle(rows))
	for i := range rows {
		for j := range i + 1 {
			m = append(m, entry(i, j))
		}
	}
	return m
}

func (m matrix) at(i, j int) float64 { return m[triangle(max(i, j))+min(i, j)] }

// factor is the Cholesky factor of a matrix.
type factor struct {
	rows  int
	lower matrix
}

// factorise takes a matrix that is positive definite, but for rounding.
func factorise(rows int, entry func(i, j int) float64) factor {
	const leastPivot = 1e-12
	l := newMatrix(rows, entry)
	for i := range rows {
		for j := range i + 1 {
			x := l.at(i, j)
			for k := range j {
				x -= l.at(i, k) * l.at(j, k)
			}
			if j < i {
				l[triangle(i)+j] = x / l.at(j, j)
			} else {
				l[triangle(i)+j] = math.Sqrt(max(x, leastPivot))
			}
		}
	}
	return factor{rows, l}
}

// solve returns the inverse of the matrix times a vector.
func (f factor) solve(vector func(i int) float64) []float64 {
	x := make([]float64, f.rows)
	for i := range x {
		x[i] = vector(i)
		for k := range i {
			x[i] -= f.lower.at(i, k) * x[k]
		}
		x[i] /= f.lower.at(i, i)
	}
	for i := f.rows - 1; i >= 0; i-- {
		for k := i + 1; k < f.rows; k++ {
			x[i] -= f.lower.at(k, i) * x[k]
		}
		x[i] /= f.lower.at(i, i)
	}
	return x
}

func (f factor) logDeterminant() (sum float64) {
	for i := range f.rows {
		sum += 2 * math.Log(f.lower.at(i, i))
	}
	return sum
}
