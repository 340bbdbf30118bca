package auth

import (
	"fmt"
	"slices"
	"strings"
)

// Permissions limits a token to some of what its scope allows. In a token's claims, 0 stands for AllPermissions.
type Permissions uint8

const (
	// PermissionRead covers every query and stream.
	PermissionRead Permissions = 1 << iota
	// PermissionPost changes obligations, and settles them through cycles.
	PermissionPost
	// PermissionFunds moves cash outside cycles.
	PermissionFunds
	// PermissionAdmin issues and revokes tokens, and changes settings.
	PermissionAdmin

	// AllPermissions is the set of a token without a limit.
	AllPermissions = PermissionAdmin<<1 - 1
)

// permissionNames is indexed by bit.
var permissionNames = []string{"read", "post", "funds", "admin"}

// ParsePermissions returns the set with names, or 0 for none.
func ParsePermissions(names []string) (permissions Permissions, _ error) {
	for _, name := range names {
		bit := slices.Index(permissionNames, name)
		if bit < 0 {
			return 0, fmt.Errorf("permission=%.32q, expected one of %s", name, strings.Join(permissionNames, ", "))
		}
		permissions |= 1 << bit
	}
	return permissions, nil
}

// ListNames is the inverse of ParsePermissions.
func (p Permissions) ListNames() (names []string) {
	for bit, name := range permissionNames {
		if p&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (p Permissions) String() string { return strings.Join(p.ListNames(), ",") }

// MarshalText implements encoding.TextMarshaler.
func (p Permissions) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// GetPermissions returns the permissions that the token has.
func (c *Claims) GetPermissions() Permissions {
	switch {
	case c.Scope == ScopeAuditor:
		return PermissionRead
	case c.Permissions == 0:
		return AllPermissions
	}
	return c.Permissions
}

// formatScopeClaim appends a limit to the scope, as in "participant:read,post". A gateway of release 0.4.0 refuses such a
// token, whereas it would ignore a claim of its own and grant everything.
func formatScopeClaim(scope Scope, permissions Permissions) string {
	if permissions == 0 || permissions == AllPermissions || scope == ScopeAuditor {
		return string(scope)
	}
	return string(scope) + ":" + permissions.String()
}

func parseScopeClaim(claim string) (Scope, Permissions, error) {
	name, list, hasLimit := strings.Cut(claim, ":")
	scope := Scope(name)
	if scope != ScopeParticipant && scope != ScopeOperator && scope != ScopeAuditor {
		return "", 0, fmt.Errorf("scope=%q: expected %s, %s or %s", scope, ScopeParticipant, ScopeOperator, ScopeAuditor)
	}
	if !hasLimit {
		return scope, 0, nil
	}
	permissions, err := ParsePermissions(strings.Split(list, ","))
	return scope, permissions, err
}
