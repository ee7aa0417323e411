#!/bin/sh
# Builds static binaries and Debian packages for every supported processor.
#
# Usage: packaging/build.sh [OUTPUT_DIRECTORY [TARGET...]]
# Targets: amd64 arm64 armv7 mipsle (default: all). Output: dist/ by default.
# Needs Go, and dpkg-deb for the packages. The same commit gives the same bytes.
set -euf
umask 022

# Flash is scarce on the smallest ARM devices.
max_armv7_size=20000000

repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${1:-$repository/dist}
[ $# -eq 0 ] || shift
[ $# -gt 0 ] || set -- amd64 arm64 armv7 mipsle
mkdir -p "$output_directory"
output_directory=$(cd "$output_directory" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cd "$repository"

SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export SOURCE_DATE_EPOCH
# Without VERSION, the commit time makes each later package an upgrade.
version=${VERSION:-0.0.$SOURCE_DATE_EPOCH}
export CGO_ENABLED=0

module=marrowbasin.example/quorumcast
# To stay within max_armv7_size, that target inlines only in these packages, with which the daemon relays and stores orders.
hot_packages="runtime/... internal/... sync/... syscall time math/... slices maps bytes cmp iter sort container/... encoding/binary hash/...
	net net/netip compress/... crypto/internal/... crypto/aes crypto/cipher crypto/ecdh crypto/ed25519 crypto/hmac crypto/sha256
	crypto/sha512 crypto/subtle vendor/golang.org/x/crypto/... golang.org/x/crypto/chacha20... golang.org/x/crypto/internal/...
	golang.org/x/sys/... filippo.io/... github.com/cloudflare/... github.com/flynn/... github.com/klauspost/... github.com/tink-crypto/...
	$module/record $module/internal/protocol/... $module/internal/slicesx $module/internal/node/daemon $module/internal/node/journal
	$module/internal/node/store/... $module/internal/node/tunnel"

build_program() { # OUTPUT_FILE 'VARIABLE=VALUE...' ['ONLY_PACKAGE_WITH_INLINING...']
	compiler_flags=${3:+-gcflags=all=-l}
	for pattern in ${3:-}; do
		compiler_flags="$compiler_flags -gcflags=$pattern="
	done
	# shellcheck disable=SC2086 # The variables and the flags are separate words.
	env $2 go build -trimpath $compiler_flags -ldflags "-s -w -X $module/internal/version.release=$version" -o "$1" ./cmd/quorumcast
}

# Installs what the manual links to outside itself, such as the reference of the settings.
install_link_targets() { # MANUAL_DIRECTORY
	{
		grep -oh ']([^):#]*' README.md CHANGELOG.md | cut -c3-
		grep -roh --include='*.md' '](\.\./[^):#]*' docs | cut -c6-
	} | sort -u | while read -r link_target; do
		[ -e "$link_target" ] || continue # The start of a URL, or an anchor.
		find "$link_target" -type f ! -name '*_test.go' | while read -r path; do
			[ -e "$1/$path" ] || install -D -m 644 "$path" "$1/$path"
		done
	done
}

build_package() { # PROGRAM DEBIAN_ARCHITECTURE
	root=$staging_directory/$2
	install -D -m 755 "$1" "$root/usr/bin/quorumcast"
	install -D -m 644 packaging/quorumcast.service "$root/lib/systemd/system/quorumcast.service"
	# The repository's layout keeps the manual's relative links working.
	manual=$root/usr/share/doc/quorumcast
	install -D -m 644 -t "$manual" README.md CHANGELOG.md
	find docs -maxdepth 1 \( -name '*.md' -o -name '*.png' \) -exec install -D -m 644 -t "$manual/docs" {} +
	find examples -maxdepth 1 -type f -exec install -D -m 644 -t "$manual/examples" {} +
	find examples -maxdepth 1 -type f -perm -u+x -exec chmod 755 "$manual/{}" \;
	install_link_targets "$manual"
	install -D -m 644 "$staging_directory/bash" "$root/usr/share/bash-completion/completions/quorumcast"
	install -D -m 644 "$staging_directory/zsh" "$root/usr/share/zsh/vendor-completions/_quorumcast"
	install -D -m 644 "$staging_directory/fish" "$root/usr/share/fish/vendor_completions.d/quorumcast.fish"
	install -D -m 755 -t "$root/DEBIAN" packaging/debian/postinst packaging/debian/prerm packaging/debian/postrm
	installed_kib=$(($(find "$root" -type f -exec cat {} + | wc -c) / 1024))
	sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$2/" -e "s/@INSTALLED_SIZE@/$installed_kib/" \
		packaging/debian/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group --build "$root" "$output_directory/quorumcast_${version}_$2.deb" >/dev/null
}

if ! command -v dpkg-deb >/dev/null; then
	echo "build.sh: dpkg-deb is not installed; install the dpkg package" >&2
	exit 1
fi
build_program "$staging_directory/host-program" ""
for shell in bash zsh fish; do
	"$staging_directory/host-program" completion "$shell" >"$staging_directory/$shell"
done

for target in "$@"; do
	packages_with_inlining=
	case $target in
	amd64) variables="GOARCH=amd64" debian_architecture=amd64 ;;
	arm64) variables="GOARCH=arm64" debian_architecture=arm64 ;;
	armv7) variables="GOARCH=arm GOARM=7" debian_architecture=armhf packages_with_inlining=$hot_packages ;;
	# Most MIPS routers have no floating-point unit.
	mipsle) variables="GOARCH=mipsle GOMIPS=softfloat" debian_architecture=mipsel ;;
	*)
		echo "build.sh: unknown target '$target', expected amd64, arm64, armv7 or mipsle" >&2
		exit 1
		;;
	esac
	binary=$output_directory/quorumcast-linux-$target
	build_program "$binary" "GOOS=linux $variables" "$packages_with_inlining"
	size=$(wc -c <"$binary")
	if [ "$target" = armv7 ] && [ "$size" -gt $max_armv7_size ]; then
		echo "build.sh: $binary has $size bytes, the limit is $max_armv7_size" >&2
		exit 1
	fi
	build_package "$binary" "$debian_architecture"
	echo "$target: $size bytes"
done

cd "$output_directory"
set +f
sha256sum quorumcast* >SHA256SUMS
echo "Wrote binaries, packages and SHA256SUMS to $output_directory"
