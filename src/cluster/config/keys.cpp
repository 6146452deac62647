#include "cluster/config/keys.h"

#include <fmt/format.h>

#include "cluster/config/certificates.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/json.h"

namespace touchline::cluster {
namespace {

constexpr int keys_version = 1;
constexpr std::size_t key_bytes = 32;
constexpr std::size_t min_token_bytes = 16;
/// RFC 7518, section 3.2. Any member can test guesses at a shorter one against their own token, offline.
constexpr std::size_t min_hs256_secret_bytes = 32;

std::filesystem::path secrets_in(const std::filesystem::path& folder) {
  return folder / "secrets.json";
}

std::string random_hex(std::size_t bytes = key_bytes) {
  return util::to_hex(util::random_bytes(bytes));
}

std::string text_in(const util::json& stored, const char* name, std::size_t min_bytes = min_token_bytes) {
  const auto found = stored.find(name);
  if (found == stored.end() || !found->is_string() || found->get<std::string>().size() < min_bytes) {
    throw std::invalid_argument(fmt::format(
        "'{}' must be text of at least {} bytes, such as 'openssl rand -hex 32' prints", name, min_bytes));
  }
  return *found;
}

std::string key_in(const util::json& stored, const char* name) {
  std::string key = util::from_hex(text_in(stored, name)).value_or("");
  if (key.size() != key_bytes) {
    throw std::invalid_argument(fmt::format("'{}' must be {} hex digits", name, 2 * key_bytes));
  }
  return key;
}

key_file parse_keys(const util::json& stored) {
  key_file file{.cluster_id = text_in(stored, "cluster_id")};
  client_secrets& clients = file.for_clients;
  clients.publisher_token = text_in(stored, "publisher_token");
  clients.operator_token = text_in(stored, "operator_token");
  // A folder that has no monitor token of its own still gives every host the same one.
  clients.monitor_token = stored.contains("monitor_token")
                              ? text_in(stored, "monitor_token")
                              : util::to_hex(util::sha256("monitor " + clients.operator_token));
  clients.member_secret = text_in(stored, "member_secret", min_hs256_secret_bytes);
  file.secrets = {.publisher_token = {{util::sha256(clients.publisher_token)}},
                  .operator_token = {{util::sha256(clients.operator_token)}},
                  .monitor_token = {{util::sha256(clients.monitor_token)}},
                  .member_secrets = {clients.member_secret},
                  .session_keys = {key_in(stored, "session_key")},
                  .mesh_key = key_in(stored, "mesh_key")};
  return file;
}

}  // namespace

etcd_access own_etcd_files(const std::filesystem::path& folder) {
  return {.ca_file = folder / "etcd-ca.pem",
          .certificate_file = folder / "etcd.pem",
          .key_file = folder / "etcd-key.pem"};
}

bool has_keys(const std::filesystem::path& folder) {
  return std::filesystem::exists(secrets_in(folder));
}

void generate_keys(const std::filesystem::path& folder, const std::vector<std::string>& etcd_hosts) {
  if (has_keys(folder)) {
    throw std::runtime_error(
        fmt::format("{} already holds a cluster's keys; choose another folder", folder.string()));
  }
  std::filesystem::create_directories(folder);
  std::filesystem::permissions(folder, std::filesystem::perms::owner_all);
  if (!etcd_hosts.empty()) {
    // The key of this authority is not kept, so nothing else can ever be signed by it.
    const certified_key authority = make_authority();
    const certified_key made = issue_certificate(authority, etcd_hosts);
    const etcd_access files = own_etcd_files(folder);
    util::write_file(files.ca_file, authority.certificate);
    util::write_file(files.certificate_file, made.certificate);
    util::write_file(files.key_file, made.key);
  }
  // Last, so that a folder with this file is complete.
  const util::json secrets{{"version", keys_version},         {"cluster_id", random_hex(16)},
                           {"publisher_token", random_hex()}, {"operator_token", random_hex()},
                           {"member_secret", random_hex()},   {"mesh_key", random_hex()},
                           {"session_key", random_hex()},     {"monitor_token", random_hex()}};
  util::write_file(secrets_in(folder), secrets.dump(2) + "\n");
}

key_file read_keys(const std::filesystem::path& folder) {
  const std::string path = secrets_in(folder);
  if (!has_keys(folder)) {
    throw std::runtime_error(
        fmt::format("{} is missing; copy the keys folder that came with the settings", path));
  }
  const util::json stored = util::parse_json(util::read_file(path)).value_or(nullptr);
  try {
    if (!stored.contains("version") || stored.at("version") != keys_version) {
      throw std::invalid_argument(fmt::format("it is not JSON with \"version\": {}", keys_version));
    }
    return parse_keys(stored);
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
  }
}

}  // namespace touchline::cluster
