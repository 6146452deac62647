#include "io/certificate_check.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <memory>
#include <new>

namespace touchline::io {
namespace {

constexpr const char* untrusted_fault =
    "its chain leads to no trusted authority: add the intermediate certificates to the file, or name the "
    "authority in ca_file";
constexpr std::array untrusted_errors{
    X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT, X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY,
    X509_V_ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE, X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT,
    X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN};

template <class T>
using owned = std::unique_ptr<T, void (*)(T*)>;

/// Lets verification go on, so that one fault hides no other.
int note_error(int passed, X509_STORE_CTX* verification) {
  if (passed == 0) {
    static_cast<std::set<int>*>(X509_STORE_CTX_get_app_data(verification))
        ->insert(X509_STORE_CTX_get_error(verification));
  }
  return 1;
}

void describe_chain(X509_STORE_CTX* verification, certificate_report& report) {
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verification);
  for (int depth = 0; depth < sk_X509_num(chain); ++depth) {
    X509* certificate = sk_X509_value(chain, depth);
    std::tm end{};
    ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &end);
    report.expires_s = depth == 0 ? timegm(&end) : std::min(report.expires_s, timegm(&end));
    std::array<char, 512> issuer{};
    report.top_issuer = X509_NAME_oneline(X509_get_issuer_name(certificate), issuer.data(), issuer.size());
    report.ends_in_root = X509_self_signed(certificate, 0) == 1;
  }
}

}  // namespace

certificate_report check_certificate(SSL_CTX* context, const certificate_use& use) {
  const owned<X509_STORE> authorities(X509_STORE_new(), X509_STORE_free);
  const owned<X509_STORE_CTX> verification(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  if (!authorities || !verification ||
      X509_STORE_CTX_init(verification.get(), authorities.get(), SSL_CTX_get0_certificate(context),
                          intermediates) != 1) {
    throw std::bad_alloc();
  }
  // The system's folder is read an authority at a time. Parsing its one large file would stall the loop.
  X509_LOOKUP_add_dir(X509_STORE_add_lookup(authorities.get(), X509_LOOKUP_hash_dir()), nullptr,
                      X509_FILETYPE_DEFAULT);
  const bool knows_authorities =
      use.ca_file.empty() || X509_STORE_load_file(authorities.get(), use.ca_file.c_str()) == 1;

  X509_VERIFY_PARAM* wanted = X509_STORE_CTX_get0_param(verification.get());
  X509_VERIFY_PARAM_set_hostflags(wanted, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);  // as browsers
  if (X509_VERIFY_PARAM_set1_ip_asc(wanted, use.host.c_str()) != 1) {
    X509_VERIFY_PARAM_set1_host(wanted, use.host.c_str(), 0);
  }
  X509_STORE_CTX_set_purpose(verification.get(), X509_PURPOSE_SSL_SERVER);
  std::set<int> errors;
  X509_STORE_CTX_set_app_data(verification.get(), &errors);
  X509_STORE_CTX_set_verify_cb(verification.get(), note_error);
  X509_verify_cert(verification.get());
  ERR_clear_error();

  certificate_report report;
  describe_chain(verification.get(), report);
  if (report.expires_s < std::time(nullptr)) {  // OpenSSL passes over a certificate whose issuer it lacks
    errors.insert(X509_V_ERR_CERT_HAS_EXPIRED);
  }
  report.trusted =
      std::erase_if(errors, [](int error) { return std::ranges::count(untrusted_errors, error); }) == 0;
  if (use.host.empty()) {
    return report;
  }
  for (const int error : errors) {
    const bool misnamed = error == X509_V_ERR_HOSTNAME_MISMATCH || error == X509_V_ERR_IP_ADDRESS_MISMATCH;
    report.faults.insert(misnamed ? "it does not name " + use.host : X509_verify_cert_error_string(error));
  }
  if (!report.trusted && knows_authorities) {
    report.faults.insert(untrusted_fault);
  }
  return report;
}

std::string why_worse(const certificate_report& next, const certificate_report& current) {
  for (const std::string& fault : next.faults) {
    if (!current.faults.contains(fault)) {
      return fault;
    }
  }
  // Only the clients may know the authority. A whole chain then ends where the current one does.
  const bool whole = next.trusted || next.ends_in_root || next.top_issuer == current.top_issuer;
  return whole ? "" : untrusted_fault;
}

}  // namespace touchline::io
