#include "ctl/enrolment_client.h"

#include <fmt/format.h>

#include <condition_variable>

#include "cluster/config/keys.h"
#include "cluster/config/secrets_file.h"
#include "cluster/config/settings_file.h"
#include "ctl/enrolment_token.h"
#include "http/http_client.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::ctl {
namespace {

namespace fs = std::filesystem;

constexpr millis change_timeout_ms = 900'000;
constexpr millis renewal_timeout_ms = 3000;
constexpr std::chrono::seconds renewal_period{1};
constexpr std::size_t key_bytes = 32;
constexpr const char* left_mark = "left";
constexpr const char* record_name = "enrolled.json";

struct edge_removed : std::runtime_error {
  using runtime_error::runtime_error;
};

std::string post(const std::string& url, std::string_view path, const enrolment_token& token,
                 const util::json& body, millis timeout_ms = change_timeout_ms) {
  const std::string origin = http::split_url(url).origin;
  if (origin.empty()) {
    throw std::runtime_error("give the enrolment server's URL, such as http://ops.example.com:7800");
  }
  const http::fetched answer =
      http::fetch(origin, {.verb = "POST",
                           .target = path,
                           .headers = fmt::format("{}: {}\r\n", claims_header, token.claims),
                           .body = token.for_request().seal(util::dump(body)),
                           .timeout_ms = timeout_ms});
  if (answer.status == 410) {
    throw edge_removed("this host's edge has been removed for good");
  }
  if (answer.status / 100 != 2) {
    const util::json problem = util::parse_json(answer.body).value_or(nullptr);
    throw std::runtime_error(fmt::format(
        "'touchline enrol' at {} {}: {}", origin, answer.status == 0 ? "did not answer" : "refused",
        problem.is_object() ? problem.value("detail", "") : answer.body.substr(0, 200)));
  }
  return answer.body;
}

util::json read_record(const fs::path& folder) {
  return util::json::parse(util::read_file(folder / record_name));
}

util::json open_answer(const fs::path& folder, const enrolment_token& token, const std::string& answer) {
  const std::string private_key = util::read_file(folder / "private-key");
  const auto opened = answer.size() > key_bytes
                          ? token.for_answer(util::shared_secret(private_key, answer.substr(0, key_bytes)))
                                .open(answer.substr(key_bytes))
                          : std::nullopt;
  if (!opened) {
    throw std::runtime_error("that URL is not this cluster's enrolment server");
  }
  return util::json::parse(*opened);
}

/// The host itself compares them, since no origin may answer the server.
void require_no_older_keys(const fs::path& folder, const util::json& given) {
  const auto generation_in = [](const std::string& text) {
    const util::json secrets = util::parse_json(text).value_or(nullptr);
    return secrets.is_object() ? secrets.value("generation", 0U) : 0U;
  };
  const fs::path held = cluster::secrets_file::path_in(folder / "keys");
  const std::string offered = given.at("keys").at(held.filename().string());
  if (fs::exists(held) &&
      generation_in(util::from_hex(offered).value_or("")) < generation_in(util::read_file(held))) {
    throw std::runtime_error(
        "'touchline enrol' has older keys than this host; run it in the newest copy of the cluster's folder");
  }
}

/// The token goes with the keys, since one that 0.6.0 gave lasts only as long as the operator's.
void store_credentials(const fs::path& folder, const util::json& given, const std::string& url,
                       const std::string& host) {
  for (const auto& [name, content] : given.at("keys").items()) {
    util::write_file(folder / "keys" / name, util::from_hex(content.get<std::string>()).value_or(""));
  }
  util::write_file(
      folder / record_name,
      util::dump({{"url", url}, {"host", host}, {"edge", given.at("edge")}, {"token", given.at("token")}}));
}

void store_files(const fs::path& folder, const util::json& given, const std::string& url,
                 const std::string& host) {
  util::write_file(folder / cluster::settings_file_name, given.at("settings").get<std::string>());
  store_credentials(folder, given, url, host);
}

/// The private key is stored first, since only its holder is given the same edge again.
void join_afresh(const fs::path& folder, const join_order& order) {
  const enrolment_token token = enrolment_token::parse(order.token);
  cluster::make_keys_folder(folder / "keys");
  if (!fs::exists(folder / "private-key")) {
    util::write_file(folder / "private-key", util::random_bytes(key_bytes));
  }
  const std::string private_key = util::read_file(folder / "private-key");
  const std::string answer = post(order.url, "/join", token,
                                  {{"host", order.host},
                                   {"public_url", order.public_url},
                                   {"public_key", util::to_hex(util::public_key_of(private_key))}});
  store_files(folder, open_answer(folder, token, answer), order.url, order.host);
  fs::remove(folder / left_mark);
}

/// Null if `asked` names the version that the server has.
util::json renewed(const fs::path& folder, const std::string& url, const util::json& asked) {
  const enrolment_token token = enrolment_token::parse(read_record(folder).at("token").get<std::string>());
  const std::string answer = post(url, "/renew", token, asked, renewal_timeout_ms);
  if (answer.empty()) {
    return nullptr;
  }
  util::json given = open_answer(folder, token, answer);
  require_no_older_keys(folder, given);
  return given;
}

/// False if its edge has been removed.
bool resume(const fs::path& folder, const std::string& url) {
  try {
    store_files(folder, renewed(folder, url, util::json::object()), url, read_record(folder).at("host"));
  } catch (const edge_removed& cause) {
    log::warn("this host joins as a new edge", {{"cause", cause.what()}});
    return false;
  } catch (const std::runtime_error& error) {
    log::warn("this host starts with the settings and keys that it has", {{"cause", error.what()}});
  }
  return true;
}

}  // namespace

enrolled_edge join_cluster(const fs::path& folder, const join_order& order) {
  if (!fs::exists(folder / record_name) || fs::exists(folder / left_mark) || !resume(folder, order.url)) {
    join_afresh(folder, order);
  }
  return enrolled_in(folder).value_or(enrolled_edge{});
}

std::optional<enrolled_edge> enrolled_in(const fs::path& folder) {
  if (!fs::exists(folder / record_name)) {
    return std::nullopt;
  }
  const util::json record = read_record(folder);
  return enrolled_edge{record.at("edge"), record.at("host")};
}

void follow_keys(const std::stop_token& stop, const fs::path& folder) {
  std::mutex lock;
  std::unique_lock held(lock);
  util::json version;
  std::string problem;
  while (!std::condition_variable_any().wait_for(held, stop, renewal_period,
                                                 [&] { return stop.stop_requested(); })) {
    try {
      const util::json record = read_record(folder);
      if (const util::json given =
              renewed(folder, record.at("url"), {{"host", record.at("host")}, {"version", version}});
          !given.is_null()) {
        store_credentials(folder, given, record.at("url"), record.at("host"));
        version = given.at("version");
      }
      problem.clear();
    } catch (const edge_removed&) {
      return;
    } catch (const std::exception& error) {
      if (std::exchange(problem, error.what()) != error.what()) {
        log::warn("this host's keys are not being renewed", {{"cause", problem}});
      }
    }
  }
}

departure leave_cluster(const fs::path& folder, bool despite_viewers) {
  if (!fs::exists(folder / record_name)) {
    throw std::runtime_error(
        fmt::format("{} has no record of a 'start --join'; check --data-dir, or use 'touchline remove'",
                    folder.string()));
  }
  const util::json record = read_record(folder);
  const std::string answer =
      post(record.at("url"), "/leave", enrolment_token::parse(record.at("token").get<std::string>()),
           {{"force", despite_viewers}});
  if (!answer.empty()) {
    return {record.at("edge"), util::json::parse(answer).at("viewers")};
  }
  util::write_file(folder / left_mark, "");
  return {record.at("edge")};
}

}  // namespace touchline::ctl
