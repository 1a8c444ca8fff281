# One image for replicas, clients and the operator. See docs/guides/containers.md.
FROM python:3.11-bookworm AS build
ARG EXTRAS=xray
WORKDIR /source
COPY README.md constraints-xray.txt pyproject.toml ./
COPY src src
RUN python -m venv /opt/gpsl/venv \
    && /opt/gpsl/venv/bin/pip install --no-cache-dir --constraint constraints-xray.txt ".[${EXTRAS}]"

FROM python:3.11-slim-bookworm
# A new named volume takes the owner of the directory on which it is mounted.
RUN useradd --uid 10001 --create-home gpsl && install -d -o gpsl -g gpsl -m 700 /var/lib/gpsl /mnt/replicas
COPY --from=build /opt/gpsl/venv /opt/gpsl/venv
COPY examples/chest_xray/*.py /opt/gpsl/task/
ENV PATH=/opt/gpsl/venv/bin:$PATH PYTHONPATH=/opt/gpsl/task PYTHONUTF8=1
USER 10001
WORKDIR /var/lib/gpsl
EXPOSE 7400 7401 7402
ENTRYPOINT ["gpsl"]
CMD ["--help"]
