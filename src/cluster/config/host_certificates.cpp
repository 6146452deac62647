#include "cluster/config/host_certificates.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/certificates.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

bool uses_own_authority(const settings_file& file, const node_section& node) {
  return file.https && node.role != process_role::etcd && node.certificate_file.empty() &&
         file.certificate_file.empty();
}

std::filesystem::path in_keys(const settings_file& file, const std::string& name) {
  return std::filesystem::path(file.resolve(file.keys_dir)) / name;
}

certified_key open_authority(const settings_file& file) {
  const auto [certificate_file, key_file] = own_authority(file);
  if (!std::filesystem::exists(certificate_file)) {
    const certified_key made = make_authority();
    util::write_file(key_file, made.key);
    util::write_file(certificate_file, made.certificate);
  } else if (!std::filesystem::exists(key_file)) {
    throw std::runtime_error(fmt::format(
        "{} is missing, so no certificate can be issued; use the folder that 'touchline init' wrote",
        key_file));
  }
  return {util::read_file(certificate_file), util::read_file(key_file)};
}

}  // namespace

certificate_paths own_authority(const settings_file& file) {
  return {in_keys(file, "ca.pem"), file.resolve("ca-key.pem")};
}

certificate_paths certificate_of(const settings_file& file, const node_section& node) {
  if (uses_own_authority(file, node)) {
    return {in_keys(file, "https-" + node.host + ".pem"), in_keys(file, "https-" + node.host + ".key")};
  }
  if (node.certificate_file.empty()) {
    return {file.resolve(file.certificate_file), file.resolve(file.key_file)};
  }
  return {file.resolve(node.certificate_file), file.resolve(node.key_file)};
}

std::string trusted_authority(const settings_file& file) {
  const bool own = std::ranges::any_of(
      file.nodes, [&](const node_section& node) { return uses_own_authority(file, node); });
  return own && file.ca_file.empty() ? own_authority(file).certificate_file : file.resolve(file.ca_file);
}

void issue_host_certificates(const settings_file& file, existing certificates) {
  for (const node_section& node : file.nodes) {
    const certificate_paths paths = certificate_of(file, node);
    if (uses_own_authority(file, node) &&
        (certificates == existing::replace || !std::filesystem::exists(paths.certificate_file))) {
      const certified_key issued = issue_certificate(open_authority(file), {node.host});
      util::write_file(paths.key_file, issued.key);
      util::write_file(paths.certificate_file, issued.certificate);
    }
  }
}

}  // namespace touchline::cluster
