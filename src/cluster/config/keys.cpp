#include "cluster/config/keys.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/certificates.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::cluster {

namespace {

void write_etcd_certificate(const std::filesystem::path& folder, const std::vector<std::string>& hosts) {
  const std::string authority = util::read_file(etcd_authority_file(folder));
  const certified_key made = issue_certificate({authority, authority}, hosts);
  // The key goes first, so that an interrupted command leaves a certificate that still does not fit.
  util::write_file(own_etcd_files(folder).key_file, made.key);
  util::write_file(own_etcd_files(folder).certificate_file, made.certificate);
}

}  // namespace

etcd_access own_etcd_files(const std::filesystem::path& folder) {
  return {.ca_file = folder / "etcd-ca.pem",
          .certificate_file = folder / "etcd.pem",
          .key_file = folder / "etcd-key.pem"};
}

std::vector<std::string> etcd_hosts(const settings_file& file) {
  std::vector<std::string> hosts;
  for (const node_section& node : file.nodes) {
    if (node.role == process_role::etcd && !file.is_removed(node)) {
      hosts.push_back(node.host);
    }
  }
  return hosts;
}

bool etcd_certificate_fits(const settings_file& file) {
  const std::string certificate_file = own_etcd_files(file.resolve(file.keys_dir)).certificate_file;
  return std::ranges::all_of(etcd_hosts(file), [&](const std::string& host) {
    return names_host(util::read_file(certificate_file), host);
  });
}

std::uint32_t fingerprint_of(const etcd_access& files) {
  const std::string contents = util::read_file(files.ca_file) + util::read_file(files.certificate_file);
  return static_cast<std::uint32_t>(util::stable_hash(contents)) | 1U;
}

std::filesystem::path etcd_authority_file(const std::filesystem::path& folder) {
  return folder / "etcd-authority.pem";
}

void issue_etcd_files(const std::filesystem::path& folder, const std::vector<std::string>& hosts) {
  const certified_key authority = make_authority();
  make_keys_folder(folder);
  util::write_file(own_etcd_files(folder).ca_file, authority.certificate);
  util::write_file(etcd_authority_file(folder), authority.certificate + authority.key);
  write_etcd_certificate(folder, hosts);
}

bool fit_etcd_certificate(const settings_file& file) {
  const std::filesystem::path folder = file.resolve(file.keys_dir);
  if (!etcd_certificate_fits(file) && std::filesystem::exists(etcd_authority_file(folder))) {
    write_etcd_certificate(folder, etcd_hosts(file));
  }
  return etcd_certificate_fits(file);
}

bool has_keys(const std::filesystem::path& folder) {
  return std::filesystem::exists(secrets_file::path_in(folder));
}

void make_keys_folder(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  std::filesystem::permissions(folder, std::filesystem::perms::owner_all);
}

void generate_keys(const std::filesystem::path& folder, const std::vector<std::string>& etcd_hosts) {
  if (has_keys(folder)) {
    throw std::runtime_error(
        fmt::format("{} already holds a cluster's keys; choose another folder", folder.string()));
  }
  make_keys_folder(folder);
  if (!etcd_hosts.empty()) {
    issue_etcd_files(folder, etcd_hosts);
  }
  secrets_file::generate(folder).write();  // last, so that a folder with this file is complete
}

secrets_file read_operators_secrets(const std::filesystem::path& folder) {
  secrets_file secrets = secrets_file::read(folder);
  if (!secrets.is_operators_copy()) {
    throw std::runtime_error(fmt::format(
        "{} has one host's keys only; run this in the folder that 'touchline init' wrote", folder.string()));
  }
  return secrets;
}

util::file_lock lock_keys(const std::filesystem::path& settings_path) {
  const settings_file file = read_settings_file(settings_path);
  const std::string folder = file.resolve(file.keys_dir);
  static_cast<void>(secrets_file::read(folder));  // it says what to do if they are missing
  return {folder, std::chrono::minutes(1),
          fmt::format("another command is changing {}; wait for it", folder)};
}

}  // namespace touchline::cluster
