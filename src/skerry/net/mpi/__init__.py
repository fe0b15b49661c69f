"""The second transport: MPI point-to-point, for fabrics that only a site's MPI can reach."""
