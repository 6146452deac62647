#include "origin/keys/key_service.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "auth/downloader.h"
#include "util/files.h"
#include "util/modules.h"

namespace touchline::origin {

key_service_call key_service_over_http(const cluster::key_service_settings& settings) {
  return [settings](const std::string& url, const std::string& document) {
    static const auto& loaded = util::load_module<auth::downloader>("downloader", "cpix_url");
    auth::download_request request{.url = url,
                                   .ca_file = settings.ca_file,
                                   .body = document,
                                   .headers = {"Content-Type: application/xml", "X-Speke-Version: 2.0"},
                                   .certificate_file = settings.certificate_file,
                                   .key_file = settings.key_file};
    const std::string own = settings.headers_file.empty() ? "" : util::read_file(settings.headers_file);
    for (const absl::string_view line : absl::StrSplit(own, '\n', absl::SkipWhitespace())) {
      request.headers.emplace_back(absl::StripAsciiWhitespace(line));
    }
    return loaded.download(request);
  };
}

}  // namespace touchline::origin
